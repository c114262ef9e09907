#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/bytes.h"

namespace tallyrun::lab::wan {

// A TUN device puts this before each IP packet. It is Linux's virtio_net_hdr.
struct OffloadHeader {
  enum Kind : std::uint8_t { kNone = 0, kTcp = 1, kUdp = 5 };

  std::uint8_t flags = 0;
  Kind kind = kNone;
  std::uint16_t headers_size = 0;
  std::uint16_t segment_size = 0;
  std::uint16_t checksum_start = 0;
  std::uint16_t checksum_offset = 0;
};

inline constexpr std::size_t kLargestFrame = sizeof(OffloadHeader) + 65535;

// Consecutive segments of a frame that was read from a TUN device. With segmentation offload one frame
// stands for dozens of IP packets on the wire; any other frame is a single segment. Parts share the frame.
class Packet {
 public:
  // Nothing if it is not IPv4.
  static std::optional<Packet> parse(Slice frame);

  std::uint32_t destination() const;  // In host byte order.
  std::size_t segments() const { return end_ - first_; }
  // As IP packets on a wire, each with its own headers. Only the last segment can be smaller.
  std::size_t wire_bytes() const { return segments() * headers_size_ + payload().size(); }
  std::size_t wire_bytes_a_segment() const { return headers_size_ + segment_size_; }

  // Removes up to `count` segments from the front, and returns them.
  Packet take(std::size_t count);

  // The frame of just these segments is `headers`, then `payload`. The former may point into `room`.
  using HeaderRoom = std::array<std::uint8_t, sizeof(OffloadHeader) + 60 + 60>;
  ByteView headers(HeaderRoom& room) const;
  ByteView payload() const;
  void prefetch() const;

 private:
  ByteView whole_payload() const { return frame_.view().subspan(sizeof(OffloadHeader) + headers_size_); }

  Slice frame_;
  std::uint16_t headers_size_ = 0;  // Of IP and transport. Zero without offload, where all is payload.
  std::uint16_t segment_size_ = 0;
  std::uint16_t first_ = 0;
  std::uint16_t end_ = 0;
};

}  // namespace tallyrun::lab::wan
