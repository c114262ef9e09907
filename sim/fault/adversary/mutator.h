// Falsifies the fields of any message or document. It finds them by reflection, so a field that is added to a
// struct is lied about from then on, and one of an unknown kind stops the build.
#pragma once

#include <boost/core/demangle.hpp>
#include <boost/pfr.hpp>
#include <deque>
#include <set>
#include <typeindex>
#include <variant>

#include "base/shared_bytes.h"
#include "ledger/block.h"
#include "ledger/versioned_list.h"
#include "multicast/wire/report.h"
#include "sim/fault/dice.h"
#include "sim/fault/trace.h"

namespace tallyrun::sim::fault {

// A consistent way of lying. Its key decides which fields are false and in what way, so that the same lie is
// told again in message after message.
struct Slant {
  std::uint64_t key = 0;
  double breadth = 0;  // the part of all fields that it covers
  double zeal = 1;     // the chance that a covered field is false in any one message

  Slant about(std::uint64_t part) const { return {Random{key ^ part}.next(), breadth, zeal}; }
  bool covers() const { return Random{key}.chance(breadth); }
};

class Mutator {
 public:
  Mutator(Dice dice, Trace& trace, std::size_t members) : dice_{dice}, trace_{trace}, members_{members} {}

  // Whether anything was changed. A view that was changed is valid for the next few hundred changes.
  template <typename Value>
  bool mutate(Value& value, Slant slant) {
    const bool changed = falsify(value, slant);
    if (!changed) return false;
    if (const auto found = repairs_.find(typeid(Value)); found != repairs_.end()) found->second(&value);
    return true;
  }

  // Remembers the numbers in it, for use in other fields.
  template <typename Value>
  void learn(Value value) {
    mutate(value, {});
  }

  // Runs on every such value that was changed, however deep it lies: to sign it again, or to keep it
  // encodable.
  template <typename Value>
  void after_changing(std::function<void(Value&)> repair) {
    repairs_[typeid(Value)] = [repair](void* value) { repair(*static_cast<Value*>(value)); };
  }

 private:
  bool is_due(Slant slant) { return slant.covers() && dice_.chance(slant.zeal); }
  // Which of `count` ways this lie always takes.
  static std::uint64_t way(Slant slant, std::uint64_t count) { return slant.about(0).key % count; }

  std::uint64_t false_number(std::uint64_t truth, Slant slant);
  double false_amount(double truth, Slant slant);
  Bytes false_bytes(ByteView truth, Slant slant);

  bool falsify(bool& flag, Slant slant);
  bool falsify(double& amount, Slant slant);
  bool falsify(Duration& span, Slant slant);
  bool falsify(MemberId& member, Slant slant);
  bool falsify(Bytes& bytes, Slant slant);
  bool falsify(ByteView& bytes, Slant slant);
  bool falsify(Slice& bytes, Slant slant);
  bool falsify(std::string& text, Slant slant);
  bool falsify_in_place(MutableByteView bytes, Slant slant);

  bool falsify(SharedBytes& shared, Slant slant) {
    Bytes bytes{shared.begin(), shared.end()};
    const bool changed = falsify(bytes, slant);
    shared = bytes;
    return changed;
  }

  template <std::integral Integer>
  bool falsify(Integer& number, Slant slant) {
    const Integer truth = std::exchange(number, static_cast<Integer>(false_number(number, slant)));
    return number != truth;
  }

  template <typename Value>
  bool falsify(std::optional<Value>& optional, Slant slant) {
    const bool toggled = is_due(slant) && optional.has_value() == (way(slant, 2) == 0);
    if (toggled) optional = optional ? std::nullopt : std::optional{Value{}};
    return (optional && mutate(*optional, slant.about(1))) || toggled;
  }

  template <typename Value>
  bool falsify(std::vector<Value>& list, Slant slant) {
    bool changed = is_due(slant);
    if (changed && (list.empty() || way(slant, 3) == 0)) {
      list.push_back(list.empty() ? Value{} : dice_.pick(list));
    } else if (changed && way(slant, 3) == 1) {
      list.pop_back();
    } else if (changed) {
      std::swap(list.front(), dice_.pick(list));
    }
    for (Value& value : list) changed |= mutate(value, slant.about(1));
    return changed;
  }

  template <typename Value>
  bool falsify(ledger::VersionedList<Value>& versioned, Slant slant) {
    std::vector<Value> list(versioned.begin(), versioned.end());
    const bool changed = falsify(list, slant);
    versioned = std::move(list);
    return changed;
  }

  template <typename Key, typename Value>
  struct Item {
    Key key;
    Value value;
  };
  template <typename Key, typename Value>
  bool falsify(std::map<Key, Value>& map, Slant slant) {
    std::vector<Item<Key, Value>> list;
    for (const auto& [key, value] : map) list.push_back({key, value});
    if (!falsify(list, slant)) return false;
    map.clear();
    for (const auto& [key, value] : list) map.emplace(key, value);
    return true;
  }

  template <typename Value>
  bool falsify(std::set<Value>& set, Slant slant) {
    std::vector<Value> list(set.begin(), set.end());
    if (!falsify(list, slant)) return false;
    set = {list.begin(), list.end()};
    return true;
  }

  bool falsify(ledger::Stamp& stamp, Slant slant) {
    auto milliseconds = static_cast<std::uint32_t>(ledger::milliseconds_of(stamp.time));
    const bool changed = falsify(milliseconds, slant);
    if (changed) stamp = stamp.next(ledger::wall_time(milliseconds));
    return changed;
  }

  // What is shared is not part of the message.
  template <typename Value>
  bool falsify(std::shared_ptr<Value>&, Slant) {
    return false;
  }

  template <typename... Kinds>
  bool falsify(std::variant<Kinds...>& variant, Slant slant) {
    return std::visit([&](auto& value) { return mutate(value, slant.about(variant.index() + 1)); }, variant);
  }

  template <typename Value>
  bool falsify(Value& value, Slant slant) {
    if constexpr (std::is_enum_v<Value>) {
      constexpr std::uint64_t kValuesMax = 5;
      if (!is_due(slant)) return false;
      value = static_cast<Value>(way(slant, kValuesMax));
      return true;
    } else if constexpr (std::is_constructible_v<MutableByteView, Value&>) {
      return falsify_in_place(value, slant);
    } else {
      bool changed = false;
      boost::pfr::for_each_field(value, [&](auto& field, std::size_t index) {
        if (!mutate(field, slant.about(index + 1))) return;
        changed = true;
        if (trace_.shows(Detail::kDatagrams))
          trace_.say(Detail::kDatagrams, "false: field {} of {}", index,
                     boost::core::demangle(typeid(Value).name()));
      });
      return changed;
    }
  }

  Dice dice_;
  Trace& trace_;
  std::size_t members_;
  std::map<std::type_index, std::function<void(void*)>> repairs_;
  std::array<std::uint64_t, 256> numbers_seen_{};
  std::map<std::uint64_t, std::uint64_t> frozen_;  // by the slant's key
  std::deque<Bytes> views_;
};

// One of a variant's kinds, drawn by lot, with nothing in it.
template <typename Variant, std::size_t Index = 0>
Variant blank(Dice& dice) {
  constexpr std::size_t kLeft = std::variant_size_v<Variant> - Index;
  if constexpr (kLeft > 1) {
    if (dice.below(kLeft) > 0) return blank<Variant, Index + 1>(dice);
  }
  return Variant{std::in_place_index<Index>};
}

}  // namespace tallyrun::sim::fault
