// Two nodes of one member must not both speak. Each peer talks with only one (base/incumbent.h), and tells
// the other so. This counts what the voters have lately told this node.
#pragma once

#include <map>
#include <set>
#include <span>

#include "base/incumbent.h"
#include "base/member_map.h"

namespace tallyrun::custody {

class Verdicts {
 public:
  struct Tally {
    std::size_t refusing = 0, welcoming = 0;
    std::size_t intact = 0;   // of the welcoming
    std::set<MemberId> sure;  // those of them that are current, or have only one address
    std::string rival;        // where most of the refusing hear the other node
  };

  void on_verdict(MemberId peer, const Verdict& verdict, Instant now) { given_[peer] = {verdict, now}; }
  // It may have come through a forwarder, so it takes no refusal back.
  void on_note(MemberId peer, Instant now) { heard_at_[peer] = now; }

  Tally count(std::span<const MemberId> voters, Instant since) const;

 private:
  struct Given {
    Verdict verdict;
    Instant at = kLongAgo;
  };

  MemberMap<Given> given_;
  MemberMap<std::optional<Instant>> heard_at_;
};

}  // namespace tallyrun::custody
