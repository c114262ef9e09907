#include "custody/trimmer.h"

namespace tallyrun::custody {

Trimmer::Trimmer(Context& context, const RetryState& retries, const Spread& spread,
                 const Consumers& consumers, Checkpoints& checkpoints)
    : context_{context},
      retries_{retries},
      spread_{spread},
      consumers_{consumers},
      checkpoints_{checkpoints} {}

void Trimmer::tick(const ledger::Tip& saved, Instant now) {
  if (now >= propose_at_) propose(saved, now);
  const ledger::SigningKey* key = context_.signing_key();
  if (key == nullptr || candidates_.empty() || !has_aged(candidates_.front(), now)) return;

  ledger::Sequence passed = passed_by(context_.self);
  for (const MemberId peer : context_.peers) passed = std::min(passed, passed_by(peer));
  std::optional<ledger::Checkpoint> checkpoint;
  while (!candidates_.empty() && has_aged(candidates_.front(), now) &&
         candidates_.front().checkpoint.tip.next_sequence <= passed) {
    checkpoint = std::move(candidates_.front().checkpoint);
    candidates_.pop_front();
  }
  if (!checkpoint) return;
  checkpoint->sign(context_.network, *key);
  checkpoints_.add_own(*std::move(checkpoint));
  ++context_.counters.checkpoints_signed;
}

void Trimmer::propose(const ledger::Tip& saved, Instant now) {
  constexpr std::size_t kCandidatesMax = 64;
  propose_at_ = now + context_.periods.checkpoint(context_.settings.retention);
  const ledger::Checkpoint& last =
      candidates_.empty() ? checkpoints_.of(context_.self) : candidates_.back().checkpoint;
  if (saved.height <= last.tip.height) return;
  candidates_.push_back({{context_.self, saved, retries_.numbers().encode()}, now});
  // While a member is away they pile up. Doing without one only makes a step of trimming larger.
  if (candidates_.size() > kCandidatesMax) {
    candidates_.erase(candidates_.begin() + 1 +
                      static_cast<std::ptrdiff_t>(context_.random.below(kCandidatesMax - 1)));
  }
}

std::vector<MemberId> Trimmer::pinned_by(Instant now) const {
  std::vector<MemberId> members;
  if (candidates_.empty() || !has_aged(candidates_.front(), now - context_.periods.lease())) return members;
  for (const ledger::Member& member : context_.roster->members) {
    if (passed_by(member.id) < candidates_.front().checkpoint.tip.next_sequence) members.push_back(member.id);
  }
  return members;
}

ledger::Sequence Trimmer::passed_by(MemberId member) const {
  return member == context_.self ? consumers_.passed(member) : spread_.of(member).consumed;
}

bool Trimmer::has_aged(const Candidate& candidate, Instant now) const {
  return now - candidate.saved_by >= context_.settings.retention;
}

}  // namespace tallyrun::custody
