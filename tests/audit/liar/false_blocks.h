// Lies in the liar's own stream, under its true signature.
//
//   order      Its blocks have terms, acceptances and proposals that no honest voter would write.
//   histories  Members with odd ids get a second history, in which each number has another payload.
//   forgeries  Everybody gets such a history, but no producer has signed its payloads.
#pragma once

#include "ledger/block.h"
#include "node/identity.h"
#include "order/entry.h"
#include "tests/audit/liar/vices.h"

namespace tallyrun::liar {

// What the engine asks to have sealed.
struct Draft {
  ledger::Author author;
  ledger::Tip tip;
  std::vector<ledger::HashedBatch> batches;
  ledger::Terms terms;
  Bytes entry;
};
using Seal = std::function<ledger::HashedBlock(const Draft&)>;

class FalseBlocks {
 public:
  FalseBlocks(Vices& vices, const node::Identity& identity) : vices_{vices}, identity_{identity} {}

  void on_block(const ledger::HashedBlock& block);
  // The block that the engine gets.
  ledger::HashedBlock seal(Draft draft, const Seal& seal_draft);

  bool has_forked() const { return !second_.empty(); }
  // Puts the victim's history in the place of these bytes of the stream.
  void substitute(MemberId victim, Offset offset, MutableByteView bytes) const;
  // Of the last block in the victim's history.
  const ledger::Tip& tip_for(MemberId victim) const { return is_deceived(victim) ? second_tip_ : tip_; }

 private:
  bool is_deceived(MemberId victim) const {
    return has_forked() && (vices_.has("forgeries") || index_of(victim) % 2 == 1);
  }
  Bytes false_entry(ByteView truth);
  void extend_second_history(Draft draft, const Seal& seal_draft);
  ledger::HashedBatch spend_again(ledger::Batch batch) const;

  Vices& vices_;
  const node::Identity& identity_;
  order::Word honest_word_;         // the latest that it has seen
  std::map<Offset, Slice> second_;  // its blocks, by where they begin
  ledger::Tip tip_, second_tip_;
  ledger::Digest numbers_{}, last_read_{};  // as of its last block with batches
};

}  // namespace tallyrun::liar
