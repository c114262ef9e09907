#pragma once

#include <algorithm>
#include <vector>

namespace tallyrun::ledger {

// A vector, of which a finished version can share the entries that have not changed with the version before.
// So a long history takes memory for its changes, and not for its length times the list's.
//
// A copy shares nothing, and may be edited like any vector.
template <typename Entry>
class VersionedList : std::vector<Entry> {
  using Own = std::vector<Entry>;

 public:
  class Iterator;
  using const_iterator = Iterator;  // NOLINT(readability-identifier-naming)
  using typename Own::value_type, typename Own::iterator;

  using Own::begin, Own::end, Own::front, Own::back, Own::at, Own::operator[];
  using Own::Own;
  using Own::push_back, Own::emplace_back, Own::pop_back, Own::insert, Own::erase, Own::resize, Own::clear;

  VersionedList(Own entries) : Own{std::move(entries)} {}  // NOLINT(google-explicit-constructor)
  VersionedList(const VersionedList& other) : Own(other.begin(), other.end()) {}
  VersionedList(VersionedList&&) noexcept = default;
  VersionedList& operator=(const VersionedList& other) { return *this = VersionedList(other); }
  VersionedList& operator=(VersionedList&&) noexcept = default;

  std::size_t size() const { return pieces_.empty() ? Own::size() : pieces_.back().end; }
  bool empty() const { return size() == 0; }
  Iterator begin() const { return {this, 0}; }
  Iterator end() const { return {this, size()}; }
  const Entry& front() const { return (*this)[0]; }
  const Entry& back() const { return (*this)[size() - 1]; }
  const Entry& operator[](std::size_t index) const {
    if (pieces_.empty()) return Own::operator[](index);
    const Piece& piece = *std::ranges::upper_bound(pieces_, index, {}, &Piece::end);
    return *(piece.past_last - (piece.end - index));
  }
  void erase_if(const auto& predicate) { std::erase_if(static_cast<Own&>(*this), predicate); }
  bool operator==(const VersionedList& other) const { return std::ranges::equal(*this, other); }

  // Both lists are by rising id. Neither may change afterwards, and `before` must outlive this one.
  // `on_kept(entry, earlier)` is called for each entry that this list keeps, though `before` has its id too.
  void share_with(const VersionedList& before, const auto& on_kept) {
    const std::vector<const Entry*> earlier = namesakes_in(before);
    std::vector<const Entry*> places(size());
    for (std::size_t index = 0; index < size(); ++index) {
      if (earlier[index] != nullptr && *earlier[index] == at(index)) places[index] = earlier[index];
    }
    if (is_too_scattered(places)) std::ranges::fill(places, nullptr);

    Own kept;
    kept.reserve(std::ranges::count(places, nullptr));
    for (std::size_t index = 0; index < size(); ++index) {
      if (places[index] != nullptr) continue;
      places[index] = &kept.emplace_back(std::move(at(index)));
      if (earlier[index] != nullptr) on_kept(kept.back(), *earlier[index]);
    }
    Own::swap(kept);
    pieces_ = pieces_of(places);
  }

 private:
  // Entries that lie side by side, in this version or an earlier one.
  struct Piece {
    const Entry* past_last = nullptr;
    std::size_t end = 0;  // as an index of the list
  };

  std::vector<const Entry*> namesakes_in(const VersionedList& before) const {
    std::vector<const Entry*> found;
    Iterator next = before.begin();
    for (const Entry& entry : *this) {
      while (next != before.end() && next->id < entry.id) ++next;
      found.push_back(next != before.end() && next->id == entry.id ? &*next : nullptr);
    }
    return found;
  }

  // Passes over the places that are null.
  static std::vector<Piece> pieces_of(const std::vector<const Entry*>& places) {
    std::vector<Piece> pieces;
    for (std::size_t index = 0; index < places.size(); ++index) {
      if (places[index] == nullptr) continue;
      if (pieces.empty() || pieces.back().past_last != places[index]) pieces.emplace_back();
      pieces.back() = {places[index] + 1, index + 1};
    }
    pieces.shrink_to_fit();
    return pieces;
  }

  // A change adds up to two pieces to every later version. Once those have cost as much as a whole list, it
  // is cheaper to begin anew.
  static bool is_too_scattered(const std::vector<const Entry*>& places) {
    const std::size_t pieces = pieces_of(places).size();
    return pieces * pieces / 4 * sizeof(Piece) > places.size() * sizeof(Entry);
  }

  std::vector<Piece> pieces_;  // none until it is finished
};

template <typename Entry>
class VersionedList<Entry>::Iterator {
 public:
  // NOLINTBEGIN(readability-identifier-naming)
  using iterator_category = std::random_access_iterator_tag;
  using value_type = Entry;
  using difference_type = std::ptrdiff_t;
  // NOLINTEND(readability-identifier-naming)

  Iterator() = default;
  Iterator(const VersionedList* list, std::size_t index) : list_{list}, index_{index} {}

  const Entry& operator*() const { return (*list_)[index_]; }
  const Entry* operator->() const { return &**this; }
  const Entry& operator[](difference_type steps) const { return *(*this + steps); }
  Iterator& operator+=(difference_type steps) { return *this = *this + steps; }
  Iterator& operator-=(difference_type steps) { return *this += -steps; }
  Iterator& operator++() { return *this += 1; }
  Iterator& operator--() { return *this -= 1; }
  Iterator operator++(int) { return ++*this - 1; }
  Iterator operator--(int) { return --*this + 1; }
  friend Iterator operator+(Iterator it, difference_type steps) { return {it.list_, it.index_ + steps}; }
  friend Iterator operator+(difference_type steps, Iterator it) { return it + steps; }
  friend Iterator operator-(Iterator it, difference_type steps) { return it + -steps; }
  friend difference_type operator-(Iterator to, Iterator from) {
    return static_cast<difference_type>(to.index_ - from.index_);
  }
  auto operator<=>(const Iterator&) const = default;

 private:
  const VersionedList* list_ = nullptr;
  std::size_t index_ = 0;
};

}  // namespace tallyrun::ledger
