#include "sim/fault/adversary/mutator.h"

namespace tallyrun::sim::fault {

// As many ways lead down as up.
std::uint64_t Mutator::false_number(std::uint64_t truth, Slant slant) {
  if (truth > 0) dice_.pick(numbers_seen_) = truth;
  if (!is_due(slant)) return truth;
  switch (way(slant, 10)) {
    case 0:
      return 0;
    case 1:
      return truth - std::min<std::uint64_t>(truth, dice_.size(1, 16));
    case 2:
      return truth == 0 ? 0 : dice_.below(truth);
    case 3:
      return frozen_.try_emplace(slant.key, truth).first->second;
    case 4:
      return truth + 1;
    case 5:
      return truth + dice_.size(1, 1 << 16);
    case 6:
      return truth + Dice{slant.key}.size(1, kOffsetMax);
    case 7: {
      // Just where a sum or a narrower type would overflow.
      constexpr std::array kBits{16, 32, 56, 60, 62, 63};
      Dice always{slant.key};
      const std::uint64_t edge = always.chance(0.3) ? 0 : std::uint64_t{1} << always.pick(kBits);
      return edge - always.below(3);
    }
    default:
      return dice_.pick(numbers_seen_);
  }
}

// Zero is drawn most often: it is what stops things, and what they are divided by.
double Mutator::false_amount(double truth, Slant slant) {
  switch (way(slant, 7)) {
    case 0:
      return dice_.spread(1, 1e12);
    case 1:
      return truth / Dice{slant.key}.spread(1, 1e4);
    case 2:
      return (truth + 1) * Dice{slant.key}.spread(1, 1e4);
    case 3:
      return 1e15;
    default:
      return 0;
  }
}

Bytes Mutator::false_bytes(ByteView truth, Slant slant) {
  Bytes bytes(truth.begin(), truth.end());
  if (bytes.empty() || way(slant, 4) == 0) return dice_.bytes(dice_.size(1, 1000));
  if (way(slant, 4) == 1) {
    bytes.resize(dice_.below(bytes.size()));
  } else {
    // Often near the beginning, where a length and a header may be.
    std::uint8_t& byte = bytes[dice_.size(1, bytes.size()) - 1];
    byte ^= 1 << dice_.below(8);
  }
  return bytes;
}

bool Mutator::falsify(bool& flag, Slant slant) {
  if (!is_due(slant)) return false;
  const bool truth = std::exchange(flag, way(slant, 3) == 0 ? !flag : way(slant, 3) == 1);
  return flag != truth;
}

bool Mutator::falsify(double& amount, Slant slant) {
  if (!is_due(slant)) return false;
  amount = false_amount(amount, slant);
  return true;
}

bool Mutator::falsify(Duration& span, Slant slant) {
  if (!is_due(slant)) return false;
  span = from_seconds(std::min(false_amount(to_seconds(span) * 1e6, slant) / 1e6, 1e6));
  return true;
}

// Any member, or one that there is not.
bool Mutator::falsify(MemberId& member, Slant slant) {
  if (!is_due(slant)) return false;
  member = member_at(dice_.chance(0.95) ? dice_.below(members_ + 1) : dice_.size(1, UINT16_MAX));
  return true;
}

bool Mutator::falsify(Bytes& bytes, Slant slant) {
  if (!is_due(slant)) return false;
  bytes = false_bytes(bytes, slant);
  return true;
}

bool Mutator::falsify(ByteView& bytes, Slant slant) {
  constexpr std::size_t kViewsMax = 500;
  if (!is_due(slant)) return false;
  bytes = views_.emplace_back(false_bytes(bytes, slant));
  if (views_.size() > kViewsMax) views_.pop_front();
  return true;
}

bool Mutator::falsify(Slice& bytes, Slant slant) {
  if (!is_due(slant)) return false;
  bytes = Slice::adopt(false_bytes(bytes.view(), slant));
  return true;
}

bool Mutator::falsify(std::string& text, Slant slant) {
  if (!is_due(slant)) return false;
  text = as_text(false_bytes(as_bytes(text), slant));
  return true;
}

// A key, a hash or a signature.
bool Mutator::falsify_in_place(MutableByteView bytes, Slant slant) {
  if (!is_due(slant)) return false;
  std::uint8_t& byte = dice_.pick(bytes);
  byte ^= 1 << dice_.below(8);
  if (way(slant, 3) == 0) std::fill(bytes.begin(), bytes.end(), 0);
  return true;
}

}  // namespace tallyrun::sim::fault
