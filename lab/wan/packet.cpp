#include "lab/wan/packet.h"

#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <netinet/udp.h>

#include <algorithm>
#include <cstring>

namespace tallyrun::lab::wan {
namespace {

constexpr std::size_t kIpAt = sizeof(OffloadHeader);

template <typename Header>
Header read_at(ByteView bytes, std::size_t at) {
  Header header;
  std::memcpy(&header, bytes.data() + at, sizeof header);
  return header;
}

template <typename Header, typename Change>
void edit_at(MutableByteView bytes, std::size_t at, Change change) {
  auto header = read_at<Header>(bytes, at);
  change(header);
  std::memcpy(bytes.data() + at, &header, sizeof header);
}

// A ones' complement sum, after one of its terms has changed (RFC 1624). All are in network byte order.
std::uint16_t sum_after(std::uint16_t sum, std::uint16_t old_term, std::uint16_t new_term) {
  std::uint32_t wide = sum + static_cast<std::uint16_t>(~old_term) + new_term;
  while (wide >> 16) wide = (wide & 0xffff) + (wide >> 16);
  return static_cast<std::uint16_t>(wide);
}

// Where some segments lie in their frame.
struct Part {
  std::size_t segments_before;
  std::size_t bytes_before;
  std::size_t bytes;
  std::size_t bytes_in_frame;

  bool is_last() const { return bytes_before + bytes == bytes_in_frame; }
  std::uint16_t length_with(std::size_t headers) const { return htons(headers + bytes); }
  // With offload, a transport's checksum field holds only the sum of its pseudo-header, which has a length.
  std::uint16_t pseudo_sum(std::uint16_t sum, std::size_t header_size) const {
    return sum_after(sum, htons(header_size + bytes_in_frame), length_with(header_size));
  }
};

void narrow(iphdr& ip, const Part& part, std::size_t headers_size) {
  const std::uint16_t length = part.length_with(headers_size);
  const std::uint16_t id = htons(ntohs(ip.id) + part.segments_before);
  ip.check = ~sum_after(sum_after(~ip.check, ip.tot_len, length), ip.id, id);
  ip.tot_len = length;
  ip.id = id;
}

void narrow(udphdr& udp, const Part& part) {
  udp.len = part.length_with(sizeof udp);
  udp.check = part.pseudo_sum(udp.check, sizeof udp);
}

void narrow(tcphdr& tcp, const Part& part) {
  tcp.seq = htonl(ntohl(tcp.seq) + part.bytes_before);
  tcp.check = part.pseudo_sum(tcp.check, tcp.doff * 4U);
  if (!part.is_last()) tcp.fin = tcp.psh = 0;
}

}  // namespace

// Frames come from our own kernel, so one that claims offload is well formed.
std::optional<Packet> Packet::parse(Slice frame) {
  if (frame.size() < kIpAt + sizeof(iphdr)) return std::nullopt;
  const auto offload = read_at<OffloadHeader>(frame.view(), 0);
  const auto ip = read_at<iphdr>(frame.view(), kIpAt);
  if (ip.version != 4) return std::nullopt;

  Packet packet;
  packet.frame_ = std::move(frame);
  if (offload.kind == OffloadHeader::kNone) {
    packet.segment_size_ = packet.whole_payload().size();
    packet.end_ = 1;
    return packet;
  }
  const std::size_t ip_size = ip.ihl * 4U;
  const bool is_udp = offload.kind == OffloadHeader::kUdp;
  packet.headers_size_ =
      ip_size + (is_udp ? sizeof(udphdr) : read_at<tcphdr>(packet.frame_.view(), kIpAt + ip_size).doff * 4U);
  packet.segment_size_ = offload.segment_size;
  packet.end_ = (packet.whole_payload().size() + offload.segment_size - 1) / offload.segment_size;
  return packet;
}

std::uint32_t Packet::destination() const { return ntohl(read_at<iphdr>(frame_.view(), kIpAt).daddr); }

Packet Packet::take(std::size_t count) {
  if (count >= segments()) return std::exchange(*this, {});
  Packet front = *this;
  first_ = front.end_ = first_ + count;
  return front;
}

ByteView Packet::payload() const {
  const ByteView whole = whole_payload();
  const auto offset = [&](std::size_t segment) { return std::min(segment * segment_size_, whole.size()); };
  return whole.subspan(offset(first_), offset(end_) - offset(first_));
}

// The processor fetches the rest of a long one by itself.
void Packet::prefetch() const {
  constexpr std::size_t kCacheLine = 64, kBytesMax = 1536;
  __builtin_prefetch(frame_.data());
  const ByteView bytes = payload();
  for (std::size_t at = 0; at < std::min(bytes.size(), kBytesMax); at += kCacheLine)
    __builtin_prefetch(&bytes[at]);
}

ByteView Packet::headers(HeaderRoom& room) const {
  const ByteView original = frame_.view().first(kIpAt + headers_size_);
  const Part part{first_, std::size_t{first_} * segment_size_, payload().size(), whole_payload().size()};
  if (part.bytes == part.bytes_in_frame) return original;

  const MutableByteView copy{room.data(), original.size()};
  std::copy(original.begin(), original.end(), copy.begin());
  const std::size_t transport_at = kIpAt + read_at<iphdr>(copy, kIpAt).ihl * 4U;
  if (read_at<OffloadHeader>(copy, 0).kind == OffloadHeader::kUdp) {
    edit_at<udphdr>(copy, transport_at, [&](udphdr& udp) { narrow(udp, part); });
  } else {
    edit_at<tcphdr>(copy, transport_at, [&](tcphdr& tcp) { narrow(tcp, part); });
  }
  edit_at<iphdr>(copy, kIpAt, [&](iphdr& ip) { narrow(ip, part, headers_size_); });
  edit_at<OffloadHeader>(copy, 0, [&](OffloadHeader& offload) {
    offload.headers_size = headers_size_;
    if (segments() == 1) offload.kind = OffloadHeader::kNone;
  });
  return copy;
}

}  // namespace tallyrun::lab::wan
