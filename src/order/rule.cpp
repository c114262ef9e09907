#include "order/rule.h"

#include <set>

#include "base/check.h"

namespace tallyrun::order {
namespace {

// Of one stream's entries, in memory and on the disk: a megabyte, or 4,096 small blocks.
constexpr std::size_t kWeightMax = 1 << 20, kWeightOfBlock = 256;

// One of them is honest, so no batch can be kept out for a whole turn.
bool is_sound_rota(const std::vector<MemberId>& rota, const quorum::Configuration& configuration) {
  const std::set<MemberId> proposers{rota.begin(), rota.end()};
  return proposers.size() == rota.size() && rota.size() >= configuration.weak_quorum() &&
         std::ranges::includes(configuration.voters, proposers);
}

}  // namespace

ledger::Mark mark_of_cut(const std::map<MemberId, ledger::Mark>& grown) {
  ledger::Hasher hasher;
  for (const auto& [origin, mark] : grown) hasher.fixed<std::uint64_t>(index_of(origin)).fixed(mark);
  return ledger::mark_of(hasher.finish());
}

MemberId opener_of(const Term& term, const quorum::Configuration& configuration) {
  return configuration.voters[term.number % configuration.voters.size()];
}

Rule::Rule(const Cut& start)
    : committed_{start.heights}, decided_{start.slot}, number_{start.number}, numbered_{start.heights} {
  for (std::size_t index = 0; index < start.heights.size(); ++index) {
    const auto stance = start.stances.find(member_at(index));
    testimonies_.emplace_back(start.heights.of(member_at(index)), start.batches.of(member_at(index)),
                              stance != start.stances.end() ? stance->second : Stance{});
    batches_.raise(member_at(index), start.batches.of(member_at(index)));
  }
  terms_[start.slot.term] = {
      .rota = start.rota, .slots = start.slot.index + 1, .cuts = {{start.slot.index, start.heights}}};
}

void Rule::on_configuration(const quorum::Configuration& configuration) {
  configurations_.push_back(configuration);
}

void Rule::on_block(MemberId origin, std::uint64_t batches, const Entry& entry, ledger::Mark mark) {
  testimonies_.resize(std::max(testimonies_.size(), index_of(origin) + 1), Testimony{});
  Testimony& testimony = testimonies_[index_of(origin)];
  const auto end = ends_.find(origin);
  const bool has_ended = end != ends_.end() && end->second <= testimony.end();
  has_ended ? testimony.append(batches, mark, {}) : testimony.append(batches, mark, entry);
  weights_[origin] += kWeightOfBlock + (entry.proposal ? sizeof(Height) * entry.proposal->heights.size() : 0);
  committed_.raise(origin, testimony.end());
}

// The governors may end a stream below blocks that the rule has had. It must then go on as one that begins at
// its last cut, and never counts them.
void Rule::on_stream_end(MemberId origin, Height last) {
  Height& end = ends_.try_emplace(origin, last).first->second;
  end = std::min(end, last);
  const Height kept = std::max(end, cut_of(decided_).of(origin));
  if (kept >= committed_.of(origin) || !testimonies_[index_of(origin)].retract_above(kept)) return;
  terms_.erase(std::next(terms_.begin()), terms_.end());
  Opened& opened = terms_.begin()->second;
  opened.slots = decided_.index + 1;
  opened.cuts.erase(opened.cuts.upper_bound(decided_.index), opened.cuts.end());
}

void Rule::recall(MemberId origin, Height height, const Testimony::Totals& totals) {
  const auto missed = to_recall_.find(origin);
  if (missed == to_recall_.end() || missed->second != height) return;
  to_recall_.erase(missed);
  testimonies_[index_of(origin)].recall(height, totals);
}

std::vector<Cut> Rule::poll() {
  to_recall_.clear();
  if (decided_.term.generation >= configurations_.size()) return {};
  for (auto& [term, opened] : terms_) extend(term, opened);
  for (const auto& [term, opening] : new_openings()) {
    if (!allows(*opening)) continue;
    terms_[term] = {.parent = opening->parent, .rota = opening->rota, .cuts = {{0, opening->heights}}};
    extend(term, terms_[term]);
  }

  Slot last = decided_;
  for (const auto& [term, opened] : terms_) {
    const auto accepted = [&, &term = term](MemberId voter) { return testimony_of(voter).accepted_in(term); };
    const std::uint32_t slots =
        std::min(opened.slots, reached_by(blocking_in(term.generation), term.generation, accepted));
    if (slots > 0) last = std::max(last, Slot{term, slots - 1});
  }
  if (last == decided_) return {};
  std::vector<Cut> cuts;
  decide(last, cuts);
  forget();
  return cuts;
}

std::size_t Rule::blocking_in(Generation generation) const {
  const quorum::Configuration& configuration = configurations_.at(generation);
  return configuration.voters.size() - configuration.quorum + 1;
}

// One below the last decided slot leads to nothing that can be decided.
bool Rule::is_valid(const Slot& slot) const {
  const auto found = terms_.find(slot.term);
  return slot >= decided_ && found != terms_.end() && slot.index < found->second.slots;
}

const Heights& Rule::cut_of(const Slot& valid) const {
  TALLYRUN_CHECK(is_valid(valid));
  return std::prev(terms_.at(valid.term).cuts.upper_bound(valid.index))->second;
}

std::optional<MemberId> Rule::proposer_of(const Slot& slot) const {
  const auto found = terms_.find(slot.term);
  if (found == terms_.end() || found->second.rota.empty() || slot.index == 0 || slot.index >= kSlotsMax)
    return std::nullopt;
  const std::vector<MemberId>& rota = found->second.rota;
  return rota[(slot.index - 1) % rota.size()];
}

bool Rule::is_worth_a_cut(const Heights& before, const Heights& after) const {
  for (std::size_t index = 0; index < after.size(); ++index) {
    if (testimonies_[index].asks_for_cut(before.of(member_at(index)), after.of(member_at(index))))
      return true;
  }
  return false;
}

bool Rule::is_cut_due() const {
  return decided_.term.generation + 1 < configurations_.size() ||
         (committed_.covers(wanted_) && !numbered_.covers(wanted_)) ||
         std::ranges::any_of(weights_, [&](const auto& it) { return it.second > kWeightMax; }) ||
         std::ranges::any_of(
             ends_, [&](const auto& it) { return committed_.of(it.first) > numbered_.of(it.first); });
}

bool Rule::allows(const Proposal& opening) const {
  const Term& term = opening.slot.term;
  if (term <= opening.parent.term || !is_valid(opening.parent) || !committed_.covers(opening.heights) ||
      !opening.heights.covers(cut_of(opening.parent)) ||
      !is_sound_rota(opening.rota, configurations_.at(term.generation)))
    return false;
  // The voters of any generation in between may have decided something.
  for (Generation generation = opening.parent.term.generation; generation <= term.generation; ++generation) {
    if (!has_left_for(opening, generation)) return false;
  }
  return true;
}

const Testimony& Rule::testimony_of(MemberId origin) const {
  static const Testimony kSilence;
  return index_of(origin) < testimonies_.size() ? testimonies_[index_of(origin)] : kSilence;
}

bool Rule::has_left_for(const Proposal& opening, Generation generation) const {
  return reached_by(configurations_[generation].quorum, generation, [&](MemberId voter) -> int {
           const Height height = opening.heights.of(voter);
           const Stance& stance = testimony_of(voter).stance_at(height);
           const auto end = ends_.find(voter);
           const bool has_ended = end != ends_.end() && end->second <= height;
           return (has_ended || stance.entered >= opening.slot.term) && stance.accepted <= opening.parent;
         }) != 0;
}

// A proposal within the cut before adds nothing, so a reader that begins at that cut need not know it.
void Rule::extend(const Term& term, Opened& opened) {
  for (; const std::optional<MemberId> proposer = proposer_of({term, opened.slots}); ++opened.slots) {
    const Slot slot{term, opened.slots};
    const Heights& before = opened.cuts.rbegin()->second;
    const Testimony& testimony = testimony_of(*proposer);
    if (testimony.stance().proposed < slot) return;
    if (testimony.stance_at(before.of(*proposer)).proposed >= slot) continue;
    const Proposal& proposal = testimony.first_proposal_from(slot)->proposal;
    if (proposal.slot > slot || before.covers(proposal.heights)) continue;
    if (!committed_.covers(proposal.heights)) return;
    opened.cuts.emplace(slot.index, before).first->second.raise(proposal.heights);
  }
}

// An opening lies beyond its own heights, so no cut that it builds on contains it.
std::map<Term, const Proposal*> Rule::new_openings() const {
  std::map<Term, const Proposal*> openings;
  for (std::size_t index = 0; index < testimonies_.size(); ++index) {
    for (const auto& [height, proposal] : testimonies_[index].proposals()) {
      const Term& term = proposal.slot.term;
      if (proposal.slot.index == 0 && !terms_.contains(term) && term.generation < configurations_.size() &&
          opener_of(term, configurations_[term.generation]) == member_at(index) &&
          proposal.heights.of(member_at(index)) < height)
        openings[term] = &proposal;
    }
  }
  return openings;
}

void Rule::decide(const Slot& slot, std::vector<Cut>& cuts) {
  std::vector<Slot> ends{slot};  // of each term on the way there, the last first
  while (ends.back().term != decided_.term) ends.push_back(terms_.at(ends.back().term).parent);
  for (; !ends.empty(); ends.pop_back()) {
    for (const auto& [index, heights] : terms_.at(ends.back().term).cuts) {
      const Slot step{ends.back().term, index};
      if (decided_ < step && step <= ends.back() && !number(step, cuts)) return;
    }
  }
  decided_ = slot;
}

// False if it must wait for totals. What leads to a decided slot is decided too, so the rule can stop
// anywhere.
bool Rule::number(const Slot& slot, std::vector<Cut>& cuts) {
  const Heights& before = cut_of(decided_);
  const Heights& heights = cut_of(slot);
  if (!is_worth_a_cut(before, heights)) {
    decided_ = slot;
    return true;
  }
  Cut cut{number_ + 1, heights, batches_, slot, terms_.at(slot.term).rota};
  std::map<MemberId, ledger::Mark> grown;
  for (std::size_t index = 0; index < heights.size(); ++index) {
    const MemberId origin = member_at(index);
    const Testimony& testimony = testimonies_[index];
    if (const Stance& stance = testimony.stance_at(heights.of(origin)); stance != Stance{})
      cut.stances[origin] = stance;
    const std::optional<Height> last = testimony.last_with_batches(before.of(origin), heights.of(origin));
    if (!last) continue;
    if (const std::optional<Testimony::Totals> totals = testimony.totals_through(*last)) {
      cut.batches.raise(origin, totals->batches);
      grown[origin] = totals->mark;
    } else {
      to_recall_[origin] = *last;
    }
  }
  if (!to_recall_.empty()) return false;
  cut.mark = mark_of_cut(grown);
  decided_ = slot;
  number_ = cut.number;
  numbered_ = heights;
  batches_ = cut.batches;
  weights_.clear();
  cuts.push_back(std::move(cut));
  return true;
}

void Rule::forget() {
  terms_.erase(terms_.begin(), terms_.find(decided_.term));
  // There is none, unless the governors have ended a stream below what it had accepted.
  for (auto later = std::next(terms_.begin()); later != terms_.end();)
    later = is_valid(later->second.parent) ? std::next(later) : terms_.erase(later);
  std::map<std::uint32_t, Heights>& cuts = terms_.begin()->second.cuts;
  cuts.erase(cuts.begin(), std::prev(cuts.upper_bound(decided_.index)));
  const Heights& heights = cut_of(decided_);
  for (std::size_t index = 0; index < heights.size(); ++index)
    testimonies_[index].forget_below(heights.of(member_at(index)));
}

}  // namespace tallyrun::order
