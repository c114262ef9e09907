// Reads from the disk what voting needs to know of blocks that are no longer in mind. Any member can cause
// that with a few bytes, so the clients take turns, one read runs at a time, and all of them share a rate.
#pragma once

#include "custody/state/context.h"
#include "quorum/voting.h"

namespace tallyrun::custody {

// Of a block that has batches.
inline ledger::Tip tip_after(const store::StoredBlock& block) {
  return {block.range().end, block.header.height, block.header.next_sequence(), block.hash,
          ledger::mark_of(block.hash)};
}
absl::StatusOr<quorum::Link> read_link(store::Archive& archive, MemberId origin, quorum::Height height);

class LinkFinder {
 public:
  using OnFound = std::function<void(const quorum::Lookup& lookup, const quorum::Link& link)>;

  LinkFinder(const Context& context, OnFound on_found) : context_{context}, on_found_{std::move(on_found)} {}

  // It replaces that client's last lookup in that stream. One that fails is dropped.
  void add(const quorum::Lookup& lookup) { wanted_[lookup.client].heights[lookup.origin] = lookup.height; }
  // A stream was cut, so the block that is being read may no longer be on it.
  void distrust_read() { ++cuts_; }
  void poll(Instant now);
  Instant next_deadline() const { return wanted_.empty() ? kNever : next_read_; }

 private:
  struct Client {
    std::map<MemberId, quorum::Height> heights;  // by origin
    MemberId last_origin{};
  };

  quorum::Lookup take_next();

  const Context& context_;
  const OnFound on_found_;
  std::map<MemberId, Client> wanted_;
  MemberId last_client_{};
  std::uint64_t cuts_ = 0;
  Instant next_read_ = kLongAgo;
};

}  // namespace tallyrun::custody
