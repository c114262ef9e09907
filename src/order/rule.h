// One series of cuts, as a pure function of the committed streams and rosters. It is Multi-Paxos whose
// messages are entries in the voters' own streams. A committed stream cannot tell two stories, so that is
// safe whatever the voters write, and needs no hard state. Of v voters, q are a quorum.
//
//   1. A term's opening is valid if, within the heights that it names, a quorum has entered that term or a
//      later one, and has accepted nothing above the opening's parent.
//   2. Each later slot is valid once its proposer has proposed for it, or for one after it.
//   3. A slot's cut has, for each stream, the greater of its own height and that of the cut before.
//   4. A valid slot is decided, with all that leads to it, once v - q + 1 voters have accepted it.
//
// A decision and a later opening share a voter. Its acceptance comes before its leaving, or does not count.
// So the opening's parent is no lower than the decided slot, and by induction leads to it.
#pragma once

#include <map>

#include "order/testimony.h"
#include "quorum/counting.h"

namespace tallyrun::order {

// The rule can begin anew at any cut, without the blocks within it.
struct Cut {
  std::uint64_t number = 0;
  Heights heights;
  Counts batches;
  Slot slot;
  std::vector<MemberId> rota;
  std::map<MemberId, Stance> stances;  // at those heights, of the streams that have said anything
  ledger::Mark mark = 0;  // of the batches that it adds, or zero. The rule needs none to begin anew

  // Where the order begins, under the voters of that generation.
  static Cut first(Generation generation) { return {.slot = {{generation}}}; }
  bool operator==(const Cut&) const = default;
};

// A cut's, from the marks of the streams to which it adds batches. Each stands for its stream so far.
ledger::Mark mark_of_cut(const std::map<MemberId, ledger::Mark>& grown);

MemberId opener_of(const Term& term, const quorum::Configuration& configuration);

class Rule {
 public:
  explicit Rule(const Cut& start);

  // What is committed. Streams and rosters may come in any interleaving.

  // That of the next generation, from the first of the network on.
  void on_configuration(const quorum::Configuration& configuration);
  // The block after `committed().of(origin)`.
  void on_block(MemberId origin, std::uint64_t batches, const Entry& entry, ledger::Mark mark = 0);
  // A former member's stream has ended there, and so has left every term. Should the governors move that end,
  // the entries beyond it do not count.
  void on_stream_end(MemberId origin, Height last);

  // Somebody waits to trim a stream up to there. This changes no decision.
  void want_cut_through(MemberId origin, Height height) { wanted_.raise(origin, height); }

  // Of that stream's blocks beyond the last cut, it keeps the totals of only the latest so many. An order
  // that stands would fill the memory otherwise. A cut that needs others waits until they are recalled.
  void thin_to(MemberId origin, std::size_t blocks) { testimonies_.at(index_of(origin)).thin_to(blocks); }
  // The blocks whose totals the last poll has missed.
  const std::map<MemberId, Height>& to_recall() const { return to_recall_; }
  void recall(MemberId origin, Height height, const Testimony::Totals& totals);

  // The cuts that are newly decided. Each adds a batch, or a request for a cut.
  [[nodiscard]] std::vector<Cut> poll();

  // For a voter. Slots are as the last poll has found them.

  const std::vector<quorum::Configuration>& configurations() const { return configurations_; }
  const Heights& committed() const { return committed_; }
  const Stance& stance_of(MemberId origin) const { return testimony_of(origin).stance(); }
  // The greatest `of(voter)` that so many voters of that generation reach.
  template <typename Of>
  auto reached_by(std::size_t count, Generation generation, const Of& of) const {
    std::vector<std::decay_t<decltype(of(MemberId{}))>> values;
    for (const MemberId voter : configurations_.at(generation).voters) values.push_back(of(voter));
    return quorum::reached_by(count, std::move(values));
  }
  std::size_t blocking_in(Generation generation) const;

  const Slot& last_decided() const { return decided_; }
  Slot last_valid() const { return {terms_.rbegin()->first, terms_.rbegin()->second.slots - 1}; }
  bool is_valid(const Slot& slot) const;
  const Heights& cut_of(const Slot& valid) const;
  const std::vector<MemberId>& rota_of(const Term& open) const { return terms_.at(open).rota; }
  // Nothing for an opening, or in a term that is not open.
  std::optional<MemberId> proposer_of(const Slot& slot) const;
  // Both must cover the last decided cut, and be committed.
  bool is_worth_a_cut(const Heights& before, const Heights& after) const;
  // A node forgets and trims only what a cut covers. So one is due without batches too, once a liar has
  // written much, or a stream has ended or is to be trimmed. So is one when the voters have changed: the
  // order needs a quorum of the former ones too, until it has decided something.
  bool is_cut_due() const;
  // Whether that opening would be valid, as its opener's next block.
  bool allows(const Proposal& opening) const;

 private:
  // A term that has a valid opening.
  struct Opened {
    Slot parent;
    std::vector<MemberId> rota;
    std::uint32_t slots = 1;                // so many are valid
    std::map<std::uint32_t, Heights> cuts;  // by the slot from which each holds
  };

  const Testimony& testimony_of(MemberId origin) const;
  bool has_left_for(const Proposal& opening, Generation generation) const;
  void extend(const Term& term, Opened& opened);
  std::map<Term, const Proposal*> new_openings() const;
  void decide(const Slot& slot, std::vector<Cut>& cuts);
  bool number(const Slot& slot, std::vector<Cut>& cuts);
  void forget();

  std::vector<quorum::Configuration> configurations_;  // by generation
  std::vector<Testimony> testimonies_;                 // by origin
  Heights committed_;
  std::map<MemberId, Height> ends_;
  std::map<Term, Opened> terms_;  // from that of the last decided slot on
  Slot decided_;
  std::uint64_t number_;
  Heights wanted_;
  Heights numbered_;  // by the last cut
  Counts batches_;    // likewise
  std::map<MemberId, Height> to_recall_;
  std::map<MemberId, std::size_t> weights_;  // about the bytes that have come since
};

}  // namespace tallyrun::order
