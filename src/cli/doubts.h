// Batches of an old log whose numbers the node has seen, but too long ago to compare their content. A
// producer may have given such a number to another batch since, so only the stream can tell whether they are
// saved.
#pragma once

#include <map>

#include "clients/cpp/node.h"
#include "ledger/saved_numbers.h"
#include "store/stream.h"

namespace tallyrun::cli {

class Doubts {
 public:
  enum class Finding { kUnknown, kSaved, kOther };

  explicit Doubts(client::Node node) : node_{std::move(node)} {}

  void add(const ledger::Batch& batch, ledger::Sequence old_sequence);
  // For each block of the old log, after its batches. If the stream has that very block it has had all before
  // it, trimmed or not. Returns how many doubts that has ended.
  std::size_t clear_if_in_stream(const store::StoredBlock& block);
  // Reads the stream for the rest, within the node's timeout. By their old sequences.
  std::map<ledger::Sequence, Finding> look_up() const;

 private:
  struct Doubt {
    ledger::Sequence old_sequence = 0;
    ledger::Digest payload_hash{};
  };

  bool is_in_stream(const store::StoredBlock& block);
  ledger::Digest floor_hash() const;
  // As far as it can be read.
  void for_each_retained(const std::function<void(const v1::Batch&)>& visit) const;

  client::Node node_;
  MemberId origin_{};
  std::optional<ledger::Digest> floor_hash_;
  std::map<ledger::Number, Doubt> doubts_;
};

}  // namespace tallyrun::cli
