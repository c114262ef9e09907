#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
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
    slot <= opened_until_ ? push(std::move(entry)) : entries_of(slot).push_back(std::move(entry));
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

  std::vector<Entry>& entries_of(Instant slot) {
    if (slots_.empty()) first_slot_ = slot;
    for (; slot < first_slot_; first_slot_ -= Slot{1}) slots_.emplace_front();
    const auto index = static_cast<std::size_t>((slot - first_slot_) / Slot{1});
    if (index >= slots_.size()) slots_.resize(index + 1);
    std::vector<Entry>& entries = slots_[index];
    if (entries.empty() && !spare_.empty()) {
      entries = std::move(spare_.back());
      spare_.pop_back();
    }
    return entries;
  }

  void open_slots(Instant until) {
    opened_until_ = until;
    for (; !slots_.empty() && first_slot_ <= until; first_slot_ += Slot{1}) {
      for (Entry& entry : slots_.front()) push(std::move(entry));
      if (!slots_.front().empty()) spare_.emplace_back(std::move(slots_.front())).clear();
      slots_.pop_front();
    }
  }

  // Only what is nearly due is put in order. One heap of all would miss the cache at every level.
  std::deque<std::vector<Entry>> slots_;
  Instant first_slot_;
  std::vector<std::vector<Entry>> spare_;  // the memory of slots that are past
  Instant opened_until_ = kLongAgo;
  std::vector<Entry> heap_;
  std::uint64_t added_ = 0;
};

}  // namespace tallyrun::lab::wan
