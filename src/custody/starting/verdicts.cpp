#include "custody/starting/verdicts.h"

namespace tallyrun::custody {

Verdicts::Tally Verdicts::count(std::span<const MemberId> voters, Instant since) const {
  Tally tally;
  std::map<std::string, int> named;
  for (const MemberId voter : voters) {
    const auto& [verdict, at] = given_.of(voter);
    if (at >= since && verdict.rival) {
      ++tally.refusing;
      if (const int times = ++named[*verdict.rival]; times > named[tally.rival]) tally.rival = *verdict.rival;
    } else if (at >= since || heard_at_.of(voter) >= since) {
      ++tally.welcoming;
      if (at < since) continue;
      if (verdict.posture == Posture::kIntact) tally.sure.insert(voter);
      if (verdict.posture == Posture::kIntact || verdict.posture == Posture::kIntactHere) ++tally.intact;
    }
  }
  return tally;
}

}  // namespace tallyrun::custody
