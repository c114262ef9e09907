#include "net/udp_socket.h"

#include <fmt/core.h>
#include <netinet/udp.h>
#include <sys/socket.h>

namespace tallyrun::net {
namespace {

constexpr std::size_t kSendMessagesMax = 64;

struct alignas(cmsghdr) Control {
  char bytes[CMSG_SPACE(sizeof(timespec)) + 2 * CMSG_SPACE(sizeof(int))];
};

bool set_option(int descriptor, int level, int name, int value) {
  return setsockopt(descriptor, level, name, &value, sizeof value) == 0;
}

// With CAP_NET_ADMIN the system's ceiling does not apply.
void set_buffer(int descriptor, int forced_name, int name, std::size_t bytes) {
  const int size = static_cast<int>(bytes);
  if (!set_option(descriptor, SOL_SOCKET, forced_name, size)) set_option(descriptor, SOL_SOCKET, name, size);
}

std::size_t buffer_of(int descriptor, int name) {
  int doubled = 0;
  socklen_t size = sizeof doubled;
  getsockopt(descriptor, SOL_SOCKET, name, &doubled, &size);
  return doubled / 2;
}

bool is_segmented(const Message& message) { return message.bytes.size() > message.segment_bytes; }

msghdr header_for(const Endpoint& to, ByteView bytes, iovec& body) {
  body = {const_cast<std::uint8_t*>(bytes.data()), bytes.size()};
  return {.msg_name = const_cast<sockaddr*>(to.data()),
          .msg_namelen = static_cast<socklen_t>(to.size()),
          .msg_iov = &body,
          .msg_iovlen = 1};
}

template <typename Value>
void add_option(msghdr& header, Control& control, int level, int type, const Value& value) {
  static_assert(CMSG_SPACE(sizeof value) <= sizeof control);
  control = {};
  header.msg_control = control.bytes;
  header.msg_controllen = CMSG_SPACE(sizeof value);
  cmsghdr* const option = CMSG_FIRSTHDR(&header);
  option->cmsg_level = level;
  option->cmsg_type = type;
  option->cmsg_len = CMSG_LEN(sizeof value);
  std::memcpy(CMSG_DATA(option), &value, sizeof value);
}

template <typename Value>
std::optional<Value> find_option(msghdr& header, int level, int type) {
  for (cmsghdr* option = CMSG_FIRSTHDR(&header); option != nullptr; option = CMSG_NXTHDR(&header, option)) {
    if (option->cmsg_level != level || option->cmsg_type != type) continue;
    Value value;
    std::memcpy(&value, CMSG_DATA(option), sizeof value);
    return value;
  }
  return std::nullopt;
}

// Tries again if the thread lost its core in between, which would look like a step of the wall clock.
std::pair<Instant, Duration> read_both_clocks() {
  while (true) {
    const Instant before = std::chrono::steady_clock::now();
    const Duration wall = std::chrono::system_clock::now().time_since_epoch();
    const Instant after = std::chrono::steady_clock::now();
    if (after - before < 100us) return {after, wall};
  }
}

}  // namespace

absl::Status listen_error(std::string_view protocol, const Endpoint& local, int error) {
  const char* const remedy = error == EADDRINUSE      ? "; stop what is using the port, or choose another"
                             : error == EADDRNOTAVAIL ? "; set network.listen to an address of this host"
                             : error == EACCES        ? "; choose a port above 1023"
                                                      : "";
  return absl::FailedPreconditionError(fmt::format("cannot listen for {} on {}: {}{}", protocol,
                                                   to_string(local), std::system_category().message(error),
                                                   remedy));
}

absl::StatusOr<std::unique_ptr<UdpSocket>> UdpSocket::bind(const Endpoint& local, std::size_t buffer_bytes,
                                                           Port port) {
  const int descriptor = socket(local.protocol().family(), SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (descriptor < 0) return listen_error("UDP", local, errno);
  std::unique_ptr<UdpSocket> made{new UdpSocket{descriptor}};

  if (local.address().is_v6()) set_option(descriptor, IPPROTO_IPV6, IPV6_V6ONLY, 0);
  // Sets don't-fragment, and ignores ICMP, which anybody could forge.
  set_option(descriptor, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE);
  set_option(descriptor, IPPROTO_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_PROBE);
  set_option(descriptor, IPPROTO_IPV6, IPV6_DONTFRAG, 1);
  set_option(descriptor, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  set_option(descriptor, SOL_SOCKET, SO_RXQ_OVFL, 1);
  set_option(descriptor, SOL_UDP, UDP_GRO, 1);
  made->segmenting_ = set_option(descriptor, SOL_UDP, UDP_SEGMENT, 0);
  made->set_buffers(buffer_bytes);
  if (port == Port::kShared) made->share_port();

  if (::bind(descriptor, local.data(), local.size()) != 0) return listen_error("UDP", local, errno);
  return made;
}

UdpSocket::~UdpSocket() { close(descriptor_); }

void UdpSocket::share_port() const { set_option(descriptor_, SOL_SOCKET, SO_REUSEPORT, 1); }

void UdpSocket::set_buffers(std::size_t bytes) const {
  set_buffer(descriptor_, SO_RCVBUFFORCE, SO_RCVBUF, bytes);
  set_buffer(descriptor_, SO_SNDBUFFORCE, SO_SNDBUF, bytes);
}

void UdpSocket::stop_buffering_arrivals() const { set_option(descriptor_, SOL_SOCKET, SO_RCVBUF, 0); }

std::size_t UdpSocket::buffer_bytes() const {
  return std::min(buffer_of(descriptor_, SO_RCVBUF), buffer_of(descriptor_, SO_SNDBUF));
}

UdpSocket::Losses UdpSocket::send(std::span<const Message> messages) {
  Losses losses;
  while (!messages.empty()) {
    if (const std::size_t sent = segmenting_ ? send_some(messages) : 0; sent > 0) {
      messages = messages.subspan(sent);
      continue;
    }
    // EIO comes from a device or a tunnel that cannot segment, and the other two from a route that cannot. It
    // is not remembered: other peers have other routes, routes change, and asking again costs little beside
    // the rest.
    const Message& message = messages.front();
    const bool try_singly = !segmenting_ || errno == EIO || errno == EINVAL || errno == EMSGSIZE;
    if (!try_singly || !send_one_by_one(message)) {
      ++losses.messages;
      losses.last_error = errno;
    } else if (is_segmented(message)) {
      losses.unsegmented.push_back(message.peer);
    }
    messages = messages.subspan(1);
  }
  return losses;
}

std::size_t UdpSocket::send_some(std::span<const Message> messages) const {
  std::array<mmsghdr, kSendMessagesMax> headers;
  std::array<iovec, kSendMessagesMax> bodies;
  std::array<Control, kSendMessagesMax> controls;
  const std::size_t count = std::min(messages.size(), kSendMessagesMax);
  for (std::size_t i = 0; i < count; ++i) {
    const Message& message = messages[i];
    headers[i].msg_hdr = header_for(message.peer, message.bytes, bodies[i]);
    if (is_segmented(message))
      add_option<std::uint16_t>(headers[i].msg_hdr, controls[i], SOL_UDP, UDP_SEGMENT, message.segment_bytes);
  }
  return std::max(0, sendmmsg(descriptor_, headers.data(), count, 0));
}

bool UdpSocket::send_from(const asio::ip::address& source, const Endpoint& to, ByteView datagram) const {
  iovec body;
  Control control;
  msghdr header = header_for(to, datagram, body);
  if (source.is_v4()) {
    add_option(header, control, IPPROTO_IP, IP_PKTINFO,
               in_pktinfo{.ipi_spec_dst = std::bit_cast<in_addr>(source.to_v4().to_bytes())});
  } else {
    add_option(header, control, IPPROTO_IPV6, IPV6_PKTINFO,
               in6_pktinfo{.ipi6_addr = std::bit_cast<in6_addr>(source.to_v6().to_bytes())});
  }
  return sendmsg(descriptor_, &header, 0) >= 0;
}

bool UdpSocket::send_one_by_one(const Message& message) const {
  std::vector<Message> singles;
  message.for_each_datagram([&](ByteView datagram) {
    singles.push_back({message.peer, datagram, datagram.size()});
  });
  return send_some(singles) == singles.size();
}

// Trains are read only a few at a time, so that they are opened from the cache.
void Inbox::choose_slots() {
  constexpr std::size_t kReadBytes = 128 << 10;
  if (messages_.empty()) return;
  std::size_t bytes = 1;
  for (const Message& message : messages_) bytes += message.bytes.size();
  slots_offered_ = std::clamp<std::size_t>(kReadBytes * messages_.size() / bytes, 2, kMessagesMax);
}

void UdpSocket::receive(Inbox& inbox) {
  constexpr std::size_t kSlots = Inbox::kMessagesMax;
  std::array<mmsghdr, kSlots> headers;
  std::array<iovec, kSlots> bodies;
  std::array<Control, kSlots> controls;
  std::array<sockaddr_in6, kSlots> sources;
  inbox.choose_slots();
  for (std::size_t i = 0; i < inbox.slots_offered_; ++i) {
    bodies[i] = {&inbox.slots_[i * Inbox::kSlotBytes], Inbox::kSlotBytes};
    headers[i].msg_hdr = {&sources[i], sizeof sources[i], &bodies[i], 1, &controls[i], sizeof controls[i]};
  }
  inbox.messages_.resize(
      std::max(0, recvmmsg(descriptor_, headers.data(), inbox.slots_offered_, 0, nullptr)));
  const auto [now, wall_now] = read_both_clocks();
  clock_.on_read(now, wall_now, !inbox.full());

  const std::uint32_t dropped_before = dropped_;
  for (std::size_t i = 0; i < inbox.messages_.size(); ++i) {
    msghdr& header = headers[i].msg_hdr;
    Message& message = inbox.messages_[i];
    std::memcpy(message.peer.data(), &sources[i], header.msg_namelen);
    message.bytes = {static_cast<const std::uint8_t*>(bodies[i].iov_base), headers[i].msg_len};
    message.segment_bytes = find_option<int>(header, SOL_UDP, UDP_GRO).value_or(headers[i].msg_len);
    const auto stamp = find_option<timespec>(header, SOL_SOCKET, SCM_TIMESTAMPNS);
    message.arrived_at = stamp ? clock_.arrival(stamp->tv_sec * 1s + stamp->tv_nsec * 1ns) : now;
    dropped_ = find_option<std::uint32_t>(header, SOL_SOCKET, SO_RXQ_OVFL).value_or(dropped_);
  }
  inbox.dropped_ = dropped_ - dropped_before;
}

}  // namespace tallyrun::net
