#pragma once

#include <map>
#include <vector>

#include "base/check.h"
#include "base/ids.h"

namespace tallyrun {

// Something for each of some members, in their order. It is found in one step: among a thousand members, a
// walk down a tree misses the cache ten times.
template <typename Value>
class MemberMap {
 public:
  MemberMap() = default;
  // A copy would point into the original.
  MemberMap(MemberMap&&) noexcept = default;
  MemberMap& operator=(MemberMap&&) noexcept = default;

  Value* find(MemberId member) {
    return index_of(member) < index_.size() ? index_[index_of(member)] : nullptr;
  }
  const Value* find(MemberId member) const { return const_cast<MemberMap*>(this)->find(member); }
  // A blank value, if it has none.
  const Value& of(MemberId member) const {
    static const Value kBlank{};
    return find(member) != nullptr ? *find(member) : kBlank;
  }
  Value& at(MemberId member) {
    TALLYRUN_CHECK(find(member) != nullptr);
    return *find(member);
  }
  const Value& at(MemberId member) const { return const_cast<MemberMap*>(this)->at(member); }

  // Leaves a value that is there as it is.
  template <typename... Arguments>
  Value& try_emplace(MemberId member, Arguments&&... arguments) {
    if (Value* found = find(member)) return *found;
    if (index_of(member) >= index_.size()) index_.resize(index_of(member) + 1);
    Value& added = values_.try_emplace(member, std::forward<Arguments>(arguments)...).first->second;
    index_[index_of(member)] = &added;
    return added;
  }
  Value& operator[](MemberId member) { return try_emplace(member); }

  std::size_t size() const { return values_.size(); }
  auto begin() { return values_.begin(); }
  auto end() { return values_.end(); }
  auto begin() const { return values_.begin(); }
  auto end() const { return values_.end(); }

 private:
  std::map<MemberId, Value> values_;
  std::vector<Value*> index_;
};

}  // namespace tallyrun
