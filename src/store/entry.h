#pragma once

#include "ledger/block.h"

namespace tallyrun::store {

// Where a block begins, in each of the three ways to count along a stream.
struct Place {
  Offset offset = 0;
  std::uint64_t height = 0;
  ledger::Sequence sequence = 0;

  static Place at(const ledger::Tip& tip) { return {tip.offset, tip.height + 1, tip.next_sequence}; }
  bool operator==(const Place&) const = default;
};

// One of those ways.
using Scale = std::uint64_t Place::*;

// Where one block is in its segment. A segment's table holds these as they lie in memory.
struct Entry {
  Place begin;
  std::uint32_t length = 0;
  std::uint32_t batch_count = 0;
  std::uint32_t origin_index = 0;
  std::uint32_t position = 0;  // of its record

  static Entry of(const ledger::BlockHeader& header, Range range, std::uint64_t position) {
    return {{range.begin, header.height, header.first_sequence},
            static_cast<std::uint32_t>(range.size()),
            static_cast<std::uint32_t>(header.batch_count),
            static_cast<std::uint32_t>(index_of(header.origin)),
            static_cast<std::uint32_t>(position)};
  }
  MemberId origin() const { return member_at(origin_index); }
  Place end() const { return {begin.offset + length, begin.height + 1, begin.sequence + batch_count}; }
};

static_assert(sizeof(Entry) == 40 && std::has_unique_object_representations_v<Entry>);

inline ByteView bytes_of(std::span<const Entry> entries) {
  return {reinterpret_cast<const std::uint8_t*>(entries.data()), entries.size_bytes()};
}

}  // namespace tallyrun::store
