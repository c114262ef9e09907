// Whether this node's roster is the newest that its peers have. A roster says whose signatures count, so an
// old one may trust keys that have been stolen since. One member's word of a newer one proves nothing, so the
// test is the word that they have none: of a majority, or of a quorum of the voters, one of whom would have
// helped to commit it.
#pragma once

#include "base/member_map.h"
#include "custody/state/context.h"
#include "quorum/counting.h"

namespace tallyrun::custody {

class RosterAgreement {
 public:
  explicit RosterAgreement(const Context& context) : context_{context} {}

  // That peer has no newer roster.
  void on_note(MemberId peer, Instant now) {
    agreed_at_[peer] = now;
    if (!is_current(now)) tick(now);
  }
  void tick(Instant now) {
    std::vector<Instant> times{now};
    for (const MemberId peer : context_.peers) times.push_back(agreed_at_.try_emplace(peer, kLongAgo));
    if (!is_current(now)) current_since_ = now;
    std::vector<Instant> of_voters{now};
    for (const MemberId voter : context_.other_voters) of_voters.push_back(agreed_at_.at(voter));
    enough_at_ = std::max(quorum::reached_by(context_.majority_peers() + 1, times),
                          quorum::reached_by(context_.quorum_peers + 1, std::move(of_voters)));
    everybody_at_ = are_the_rest_down(now) ? now : std::ranges::min(times);
  }

  bool is_current(Instant now) const { return now - enough_at_ < context_.periods.lease(); }
  // Stolen keys and this node may be a majority of an old roster. So unless all who are up agree, those who
  // have a newer one get the time to hand it over, even past a liar that offers its own.
  bool is_beyond_doubt(Instant now) const {
    const Duration lease = context_.periods.lease();
    return now - everybody_at_ < lease || (is_current(now) && now - current_since_ >= 2 * lease);
  }

 private:
  // Somebody always is. Those who agree must be a quorum, which could commit anything at this node anyway,
  // and the others must have had the time to be heard.
  bool are_the_rest_down(Instant now) const {
    const auto agrees = [&](MemberId peer) { return now - agreed_at_.at(peer) < context_.periods.lease(); };
    const auto objects = [&](MemberId peer) { return !agrees(peer) && context_.carrier.is_live(peer, now); };
    return is_current(now) && now - current_since_ >= context_.periods.exchange() &&
           std::cmp_greater_equal(std::ranges::count_if(context_.other_voters, agrees),
                                  context_.quorum_peers) &&
           std::ranges::none_of(context_.peers, objects);
  }

  const Context& context_;
  MemberMap<Instant> agreed_at_;
  Instant enough_at_ = kLongAgo, everybody_at_ = kLongAgo, current_since_ = kLongAgo;
};

}  // namespace tallyrun::custody
