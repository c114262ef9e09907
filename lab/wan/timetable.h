#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include "base/time.h"
#include "lab/wan/packet.h"

namespace tallyrun::lab::wan {

// A packet on its way, and when it will reach the end of its present stage.
struct Flight {
  Instant due;
  std::uint16_t from;
  std::uint16_t to;
  Packet packet;
};

// Gives flights back when they are due; those due at the same instant, in the order in which they came.
class Timetable {
 public:
  void add(Flight flight) {
    Entry entry{std::move(flight), added_++};
    const Instant slot = std::chrono::floor<Slot>(entry.flight.due);
    slot <= opened_until_ ? push(std::move(entry)) : slots_[slot].push_back(std::move(entry));
  }

  std::optional<Flight> take_due(Instant now) {
    if (now > opened_until_) open_slots(now);
    if (heap_.empty() || heap_.front().flight.due > now) return std::nullopt;
    std::pop_heap(heap_.begin(), heap_.end(), Later{});
    Flight flight = std::move(heap_.back().flight);
    heap_.pop_back();
    return flight;
  }

 private:
  using Slot = std::chrono::milliseconds;
  struct Entry {
    Flight flight;
    std::uint64_t turn;
  };
  struct Later {
    bool operator()(const Entry& a, const Entry& b) const {
      return std::tie(a.flight.due, a.turn) > std::tie(b.flight.due, b.turn);
    }
  };

  void push(Entry entry) {
    heap_.push_back(std::move(entry));
    std::push_heap(heap_.begin(), heap_.end(), Later{});
  }

  void open_slots(Instant until) {
    opened_until_ = until;
    for (; !slots_.empty() && slots_.begin()->first <= until; slots_.erase(slots_.begin())) {
      for (Entry& entry : slots_.begin()->second) push(std::move(entry));
    }
  }

  // Only what is nearly due is put in order. One heap of all would miss the cache at every level.
  std::map<Instant, std::vector<Entry>> slots_;
  Instant opened_until_ = kLongAgo;
  std::vector<Entry> heap_;
  std::uint64_t added_ = 0;
};

}  // namespace tallyrun::lab::wan
