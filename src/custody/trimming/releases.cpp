#include "custody/trimming/releases.h"

namespace tallyrun::custody {
namespace {

ledger::Sequence sequence_in(const ReleaseMemory::Sequences& sequences, MemberId origin) {
  const auto found = sequences.find(origin);
  return found == sequences.end() ? ledger::kFirstSequence : found->second;
}

}  // namespace

Releases::Releases(const Context& context, Outbox& outbox, Kept<&Memory::releases> memory,
                   const Floors& floors)
    : context_{context}, outbox_{outbox}, memory_{memory}, floors_{floors} {
  const bool has_just_joined = memory_.keeper().latest().own.counter == 0 && !context_.is_founder();
  if (has_just_joined) memory_.change(kNever).inherited.reset();
}

void Releases::release(MemberId origin, ledger::Sequence next, Instant now) {
  if (next > sequence_in(memory_.latest().own, origin))
    memory_.change(now + context_.periods.background()).own[origin] = next;
}

ledger::Sequence Releases::released(MemberId origin) const {
  return sequence_in(memory_.stored().own, origin);
}

// The governors' floor takes from a consumer only what this node no longer has.
ledger::Sequence Releases::own_bound(MemberId origin) const {
  ledger::Sequence floor = floors_.known(origin).checkpoint.tip.next_sequence;
  if (floors_.is_ordered(origin))
    floor = std::min(floor, context_.archive.extent(origin).begin.next_sequence);
  return std::max(sequence_in(memory_.latest().own, origin), floor);
}

ledger::Sequence Releases::safe_from(MemberId origin) const {
  return std::max(own_bound(origin), sequence_in(memory_.latest().inherited.value(), origin));
}

ledger::Sequence Releases::holds_from(MemberId origin) const {
  return std::max(safe_from(origin), sequence_in(memory_.stored().inherited.value(), origin));
}

void Releases::on_recovered(Instant now) {
  memory_.change(now).inherited.reset();
  follow_roster();
}

void Releases::follow_roster() {
  told_.clear();
  ignorant_.clear();
  ask_at_ = kLongAgo;
  patient_until_ = kNever;
}

// A liar may have named too much, so what is inherited stays open to a better word for as long as it matters.
bool Releases::is_curious() const {
  return !is_known() || std::ranges::any_of(*memory_.latest().inherited, [&](const auto& entry) {
    return entry.second > own_bound(entry.first);
  });
}

bool Releases::has_told_all(MemberId voter) const {
  return told_.contains(voter) && told_.at(voter).size() >= context_.id_limit;
}

void Releases::tick(Instant now) {
  if (now < ask_at_ || !is_curious()) return;
  ask_at_ = now + (is_known() ? context_.periods.lease() : context_.periods.exchange());
  patient_until_ = std::min(patient_until_, ask_at_);
  inherit(now);
  for (const MemberId peer : context_.peers) ask(peer);
}

void Releases::ask(MemberId voter) {
  if (context_.is_voter(voter) && !has_told_all(voter))
    outbox_.send(voter, ReleasesQuery{member_at(told_[voter].size())});
}

void Releases::on_query(MemberId peer, const ReleasesQuery& query) {
  ReleasesReply reply{query.first, is_known()};
  const std::size_t end = std::min(index_of(query.first) + ReleasesReply::kStreamsMax, context_.id_limit);
  for (std::size_t index = index_of(query.first); is_known() && index < end; ++index)
    reply.safe_from.push_back(safe_from(member_at(index)));
  outbox_.send(peer, reply);
}

void Releases::on_reply(MemberId voter, const ReleasesReply& reply, Instant now) {
  const auto asked = told_.find(voter);
  if (asked == told_.end() || has_told_all(voter) || index_of(reply.first) != asked->second.size()) return;
  if (reply.is_known) {
    std::vector<ledger::Sequence>& told = asked->second;
    told.insert(told.end(), reply.safe_from.begin(), reply.safe_from.end());
    // A short reply is the last. A voter has released nothing of members that it has not heard of.
    if (reply.safe_from.size() < ReleasesReply::kStreamsMax)
      told.resize(context_.id_limit, ledger::kFirstSequence);
    if (!has_told_all(voter)) return ask(voter);
  } else if (!ignorant_.insert(voter).second) {
    return;
  }
  inherit(now);
}

// Each further voter can only lower the bound, so it waits a moment for all. If all have answered, and fewer
// than f + 1 know, the highest of those is still right unless no honest voter is left that could know.
void Releases::inherit(Instant now) {
  const std::vector<MemberId> voters = context_.roster->voters();
  std::vector<const std::vector<ledger::Sequence>*> words;
  bool have_all_answered = true;
  for (const MemberId voter : voters) {
    if (has_told_all(voter)) words.push_back(&told_.at(voter));
    have_all_answered &= has_told_all(voter) || ignorant_.contains(voter) || voter == context_.self;
  }
  const std::size_t enough = (voters.size() + 2) / 3;
  if (!have_all_answered && (words.size() < enough || now < patient_until_)) return;

  ReleaseMemory::Sequences inherited;
  for (std::size_t index = 0; index < context_.id_limit && !words.empty(); ++index) {
    const auto word = words.begin() + static_cast<std::ptrdiff_t>(std::min(enough, words.size()) - 1);
    std::ranges::nth_element(words, word, {}, [&](const auto* told) { return (*told)[index]; });
    const MemberId origin = member_at(index);
    const ledger::Sequence bound = std::min((**word)[index], is_known() ? safe_from(origin) : UINT64_MAX);
    if (bound > own_bound(origin)) inherited[origin] = bound;
  }
  if (is_known() && (words.empty() || inherited == memory_.latest().inherited)) return;
  memory_.change(now).inherited = std::move(inherited);
}

}  // namespace tallyrun::custody
