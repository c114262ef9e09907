// What a voter adds to a block of its own stream, to put all streams into one order. See rule.h.
#pragma once

#include <optional>
#include <vector>

#include "base/bytes.h"
#include "quorum/chain.h"
#include "quorum/handover.h"

namespace tallyrun::order {

using quorum::Generation;
using quorum::Height;

struct Term {
  Generation generation = 0;  // of the voters
  std::uint64_t number = 0;

  auto operator<=>(const Term&) const = default;
};

// Of one term. It then ends, so that its proposers are chosen anew.
inline constexpr std::uint32_t kSlotsMax = 8192;

struct Slot {
  Term term;
  std::uint32_t index = 0;  // zero is the term's opening

  auto operator<=>(const Slot&) const = default;
};

// A height for each stream. One that is not named has height zero.
class Heights {
 public:
  Height of(MemberId origin) const { return index_of(origin) < size() ? heights_[index_of(origin)] : 0; }
  // No stream from this id on has a height.
  std::size_t size() const { return heights_.size(); }
  bool covers(const Heights& other) const;

  void raise(MemberId origin, Height height);
  void raise(const Heights& other);

  bool operator==(const Heights&) const = default;

 private:
  std::vector<Height> heights_;  // the last is not zero
};

// How many batches each stream has.
using Counts = Heights;

// "I have left all earlier terms, and accept so many slots of this one."
struct Word {
  Term term;
  std::uint32_t slots = 0;

  auto operator<=>(const Word&) const = default;
};

struct Proposal {
  Slot slot;
  Heights heights;
  // Only of an opening.
  Slot parent;
  std::vector<MemberId> rota;  // they propose the term's other slots in turn

  bool operator==(const Proposal&) const = default;
};

// "My page had this digest when that cut was its last." It is nothing to the rule.
struct Checkpoint {
  std::uint64_t number = 0;
  ledger::Digest page{};

  auto operator<=>(const Checkpoint&) const = default;
};

struct Entry {
  std::optional<Word> word;
  std::optional<Proposal> proposal;
  bool asks_for_cut = false;  // as a batch does
  std::optional<Checkpoint> checkpoint;

  bool operator==(const Entry&) const = default;
};

void write_slot(Writer& out, const Slot& slot);
Slot read_slot(Reader& in);
void write_rota(Writer& out, const std::vector<MemberId>& rota);
std::vector<MemberId> read_rota(Reader& in);
// As what they add to `base`, which they must cover.
void write_heights(Writer& out, const Heights& heights, const Heights& base = {});
Heights read_heights(Reader& in, const Heights& base = {});

Bytes encode(const Entry& entry);
std::optional<Entry> parse_entry(ByteView bytes);

}  // namespace tallyrun::order
