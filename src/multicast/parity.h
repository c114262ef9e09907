// XOR parity over the datagrams that a relay fans out to one receiver. It restores one loss in a group.
//
// A covered datagram and its group's parity have headers of one size, so both are full. What is restored
// may end in zeros, which read as padding.
#pragma once

#include <array>
#include <bitset>

#include "multicast/frames.h"

namespace tallyrun::multicast {

inline constexpr std::size_t kCoverBytes = 3;

class ParityEncoder {
 public:
  // The train's datagrams must each leave room for the cover.
  Slice cover(ByteView train, std::size_t datagram_bytes);
  std::size_t covered() const { return count_; }
  // The parity datagram of what has been covered since the last.
  Slice close();

 private:
  std::uint8_t group_ = 0;
  std::uint8_t count_ = 0;
  Bytes sum_;
};

class ParityDecoder {
 public:
  // The frames of the group's one missing datagram, as soon as they are known.
  Bytes add(const Cover& cover, ByteView rest);

 private:
  struct Group {
    std::uint8_t number = 0;
    std::size_t count = 0;  // zero until the parity is here
    std::bitset<256> seen;
    Bytes sum;
  };
  std::array<Group, 4> groups_;
};

}  // namespace tallyrun::multicast
