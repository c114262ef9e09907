#pragma once

#include <algorithm>
#include <cstdint>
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
    heap_.push_back({std::move(flight), added_++});
    std::push_heap(heap_.begin(), heap_.end(), Later{});
  }

  std::optional<Flight> take_due(Instant now) {
    if (heap_.empty() || heap_.front().flight.due > now) return std::nullopt;
    std::pop_heap(heap_.begin(), heap_.end(), Later{});
    Flight flight = std::move(heap_.back().flight);
    heap_.pop_back();
    return flight;
  }

 private:
  struct Entry {
    Flight flight;
    std::uint64_t turn;
  };
  struct Later {
    bool operator()(const Entry& a, const Entry& b) const {
      return std::tie(a.flight.due, a.turn) > std::tie(b.flight.due, b.turn);
    }
  };

  std::vector<Entry> heap_;
  std::uint64_t added_ = 0;
};

}  // namespace tallyrun::lab::wan
