// Datagrams in bulk: many messages a system call, and many datagrams a message (GSO and GRO).
#pragma once

#include <memory>

#include "base/bytes.h"
#include "net/address.h"
#include "net/arrival_clock.h"

namespace tallyrun::net {

// Datagrams of one peer, back to back. All but the last are `segment_bytes` long.
struct Message {
  Endpoint peer;
  ByteView bytes;
  std::size_t segment_bytes = 0;
  Instant arrived_at;

  template <typename Visit>
  void for_each_datagram(Visit visit) const {
    for (std::size_t from = 0; from < bytes.size(); from += segment_bytes) {
      visit(bytes.subspan(from, std::min(segment_bytes, bytes.size() - from)));
    }
  }
};

// The kernel's limits for one message.
inline constexpr std::size_t kMessageBytesMax = 65507;
inline constexpr std::size_t kMessageDatagramsMax = 64;

// Room for one read, which the next overwrites. Only the pages that datagrams land on ever become resident.
class Inbox {
 public:
  static constexpr std::size_t kMessagesMax = 32;

  std::span<const Message> messages() const { return messages_; }
  bool full() const { return messages_.size() == slots_offered_; }
  // Messages that the socket had no room for, before these and since those of the last read.
  std::uint32_t dropped() const { return dropped_; }

 private:
  friend class UdpSocket;
  // Not a power of two, or every message would begin in the same cache set.
  static constexpr std::size_t kSlotBytes = 65536 + 192;

  void choose_slots();

  std::unique_ptr<std::uint8_t[]> slots_ =
      std::make_unique_for_overwrite<std::uint8_t[]>(kMessagesMax * kSlotBytes);
  std::vector<Message> messages_;
  std::size_t slots_offered_ = kMessagesMax;
  std::uint32_t dropped_ = 0;
};

// Never blocks, and never lets IP fragment. Any threads may send while one receives.
class UdpSocket {
 public:
  struct Losses {
    std::size_t messages = 0;
    int last_error = 0;
    std::vector<Endpoint> unsegmented;  // of messages that left datagram by datagram, at ten times the cost
  };

  enum class Port { kOwn, kShared };

  static absl::StatusOr<std::unique_ptr<UdpSocket>> bind(const Endpoint& local, std::size_t buffer_bytes,
                                                         Port port = Port::kOwn);
  UdpSocket(const UdpSocket&) = delete;
  ~UdpSocket();

  int descriptor() const { return descriptor_; }
  // Lets sockets that ask for a shared port have this one's too.
  void share_port() const;
  void set_buffers(std::size_t bytes) const;
  // For a socket that is never read.
  void stop_buffering_arrivals() const;
  // What the kernel granted in both directions, which may be less than was asked for.
  std::size_t buffer_bytes() const;

  Losses send(std::span<const Message> messages);
  // One datagram, from that address of this host and not the one that the routing table prefers.
  bool send_from(const asio::ip::address& source, const Endpoint& to, ByteView datagram) const;
  void receive(Inbox& inbox);

 private:
  explicit UdpSocket(int descriptor) : descriptor_{descriptor} {}
  // How many of the first messages went out. Zero sets errno.
  std::size_t send_some(std::span<const Message> messages) const;
  bool send_one_by_one(const Message& message) const;

  const int descriptor_;
  bool segmenting_ = false;  // whether the kernel can
  ArrivalClock clock_;
  std::uint32_t dropped_ = 0;  // in all, as the kernel last told
};

// Says what to do about it, for the errors that operators meet.
absl::Status listen_error(std::string_view protocol, const Endpoint& local, int error);

}  // namespace tallyrun::net
