#include "clients/cpp/choice.h"

#include <algorithm>
#include <array>

#include "absl/strings/str_cat.h"

namespace tallyrun::client {
namespace {

constexpr Duration kAnswerTime = 1s;
// Every command waits so long while the other site is dark, only to notice a wrong address before it matters.
constexpr Duration kAnswerTimeBesideAReadyNode = 250ms;
constexpr Duration kFreshFor = Choice::kBetweenQuestions + kAnswerTime;

constexpr std::array<std::string_view, 6> kOutOfTouchStates{"starting", "recovering", "no_majority",
                                                            "stopping", "disk_slow",  "disk_failed"};

}  // namespace

Choice::Choice(const std::vector<std::string>& addresses) {
  for (const std::string& address : addresses) candidates_.push_back({address});
}

void Choice::on_answer(std::size_t index, const v1::NodeStatus& status, Instant now) {
  if (!meant_) meant_ = {status.network(), status.member_name(), status.member(), index};
  // Nodes before 0.7.0 name no network.
  const bool can_compare = !meant_->network.empty() && !status.network().empty();
  if (status.member() != meant_->id || (can_compare && status.network() != meant_->network))
    return on_stranger(index, status, now);
  if (meant_->network.empty()) meant_->network = status.network();
  candidates_[index].has_agreed = true;
  note(index, fitness_of(status), now);
}

// A client that has begun at the right member only keeps away from it.
void Choice::on_stranger(std::size_t index, const v1::NodeStatus& status, Instant now) {
  const bool may_be_meant = index == 0 && !candidates_[0].has_agreed;
  if (!is_in_use_ || index == chosen_ || may_be_meant) {
    const bool is_same_network = status.network() == meant_->network;
    failure_.Update(absl::InvalidArgumentError(
        absl::StrCat("a client's nodes must be one member's, but ", candidates_[meant_->told_by].address,
                     " has answered as ", meant_->name, ", and ", candidates_[index].address, " as ",
                     status.member_name(), is_same_network ? "" : " of another network")));
  }
  on_unreachable(index, now);
}

void Choice::on_unreachable(std::size_t index, Instant now) { note(index, Fitness::kUnreachable, now); }

// The chosen node stays unless another has just said that it is fitter.
void Choice::note(std::size_t index, Fitness fitness, Instant now) {
  candidates_[index].fitness = fitness;
  candidates_[index].heard_at = now;
  if (!is_in_use_) chosen_ = 0;
  for (std::size_t other = 0; other < candidates_.size(); ++other) {
    const Candidate& candidate = candidates_[other];
    if (candidate.heard_at >= now - kFreshFor && candidate.fitness > fitness_of_chosen(now)) chosen_ = other;
  }
}

bool Choice::is_worth_asking(std::size_t index, Instant now) const {
  if (!failure_.ok()) return false;
  return index == chosen_ || candidates_[index].fitness == Fitness::kUnheard ||
         (index == 0 && !candidates_[0].has_agreed) || fitness_of_chosen(now) != Fitness::kReady;
}

Duration Choice::first_wait() const {
  if (std::ranges::count(candidates_, Fitness::kUnheard, &Candidate::fitness) == 0) return 0s;
  return candidates_[0].fitness == Fitness::kReady ? kAnswerTimeBesideAReadyNode : kAnswerTime;
}

absl::StatusOr<std::size_t> Choice::chosen() const {
  if (!failure_.ok()) return failure_;
  return chosen_;
}

Choice::Fitness Choice::fitness_of(const v1::NodeStatus& status) {
  if (status.ready()) return Fitness::kReady;
  if (status.state() == "standby" || status.state() == "replaced") return Fitness::kStandingBy;
  // A state such as `disk_full` does not say that the node is cut off as well.
  const bool is_out_of_touch = std::ranges::count(kOutOfTouchStates, status.state()) > 0 ||
                               std::ranges::count(status.not_committing(), status.member()) > 0;
  return is_out_of_touch ? Fitness::kOutOfTouch : Fitness::kRefusing;
}

Choice::Fitness Choice::fitness_of_chosen(Instant now) const {
  const Candidate& chosen = candidates_[chosen_];
  return chosen.heard_at >= now - kFreshFor ? chosen.fitness : std::min(chosen.fitness, Fitness::kLate);
}

}  // namespace tallyrun::client
