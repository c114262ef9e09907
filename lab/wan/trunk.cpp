#include "lab/wan/trunk.h"

#include <sys/socket.h>

#include <algorithm>

namespace tallyrun::lab::wan {
namespace {

// A datagram is a BundleHeader, and then each flight's FlightHeader and frame. All hosts run one program, so
// these are in its own byte order.
struct BundleHeader {
  Instant sent;
  std::uint64_t number;
};
struct FlightHeader {
  Instant due;
  std::uint16_t from;
  std::uint16_t to;
  std::uint32_t frame_size;
};

// A bundle leaves once it has this much, and no flight is larger, so it fits a datagram.
constexpr std::size_t kBundleBytes = 28'000;
// The most that a flight waits for company. The rest of its delay is slack for the real network.
constexpr Duration kWaitMax = 4ms;
constexpr int kSocketBufferBytes = 64 << 20;
constexpr int kMostReadsInTurn = 256;

// Twice what two quartz clocks may differ by.
constexpr double kDriftMax = 200e-6;
// No crossing takes this long: the other host has booted, and its clock has begun again.
constexpr Duration kCrossingMax = 10s;

void append(Bytes& bytes, ByteView more) { bytes.insert(bytes.end(), more.begin(), more.end()); }

template <typename Header>
std::optional<Header> take(Slice& bytes) {
  if (bytes.size() < sizeof(Header)) return std::nullopt;
  Header header;
  std::memcpy(&header, bytes.data(), sizeof header);
  bytes = bytes.after(sizeof header);
  return header;
}

}  // namespace

Duration ClockLag::update(Instant sent, Instant arrived) {
  const Duration seen = arrived - sent;
  const bool is_new = updated_ == kLongAgo || seen > lag_ + kCrossingMax;
  lag_ = is_new ? seen : std::min(seen, lag_ + scaled(arrived - updated_, kDriftMax));
  updated_ = arrived;
  return lag_;
}

absl::Status Trunk::open() {
  socket_ = Descriptor{::socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
  // Only root gets more than the system's limit.
  for (const int option : {SO_RCVBUF, SO_SNDBUF, SO_RCVBUFFORCE, SO_SNDBUFFORCE})
    ::setsockopt(socket_.get(), SOL_SOCKET, option, &kSocketBufferBytes, sizeof kSocketBufferBytes);
  const sockaddr_in& address = placement_.hosts[placement_.own_host];
  if (::bind(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0)
    return absl::ErrnoToStatus(errno, "cannot listen for the other hosts");
  return absl::OkStatus();
}

void Trunk::divert(std::vector<Flight>& flights) {
  if (flights.empty() || placement_.hosts.empty()) return;
  const Instant now = Instant::clock::now();
  const auto leaves = [this](const Flight& flight) { return !placement_.is_here(flight.to); };
  const std::lock_guard lock{bundles_mutex_};
  for (Flight& flight : flights) {
    if (!leaves(flight)) continue;
    const auto together = std::max<std::size_t>(1, kBundleBytes / flight.packet.wire_bytes_a_segment());
    while (flight.packet.segments() > 0)
      pack({flight.due, flight.from, flight.to, flight.packet.take(together)}, now);
  }
  std::erase_if(flights, leaves);
}

void Trunk::pack(const Flight& flight, Instant now) {
  const std::size_t host = placement_.host_of_site[flight.to];
  Bundle& bundle = bundles_[host];
  if (bundle.bytes.empty()) bundle.bytes.resize(sizeof(BundleHeader));
  Packet::HeaderRoom room;
  const ByteView headers = flight.packet.headers(room), payload = flight.packet.payload();
  const FlightHeader header{flight.due, flight.from, flight.to,
                            static_cast<std::uint32_t>(headers.size() + payload.size())};
  append(bundle.bytes, {reinterpret_cast<const std::uint8_t*>(&header), sizeof header});
  append(bundle.bytes, headers);
  append(bundle.bytes, payload);
  bundle.leave_by = std::min(bundle.leave_by, now + std::min((flight.due - now) / 4, kWaitMax));
  if (bundle.bytes.size() >= kBundleBytes) send(host);
}

// A failure shows at the receiver, as a lost bundle.
void Trunk::send(std::size_t host) {
  Bundle& bundle = bundles_[host];
  const BundleHeader header{Instant::clock::now(), bundle.number++};
  std::memcpy(bundle.bytes.data(), &header, sizeof header);
  ::sendto(socket_.get(), bundle.bytes.data(), bundle.bytes.size(), 0,
           reinterpret_cast<const sockaddr*>(&placement_.hosts[host]), sizeof(sockaddr_in));
  bundle.bytes.clear();
  bundle.leave_by = kNever;
}

void Trunk::exchange(std::vector<Flight>& flights) {
  {
    const std::lock_guard lock{bundles_mutex_};
    const Instant now = Instant::clock::now();
    for (std::size_t host = 0; host < bundles_.size(); ++host) {
      if (bundles_[host].leave_by <= now) send(host);
    }
  }
  for (int reads = 0; reads < kMostReadsInTurn; ++reads) {
    const MutableByteView room = frames_.room();
    sockaddr_in source{};
    socklen_t source_size = sizeof source;
    const ssize_t size = ::recvfrom(socket_.get(), room.data(), room.size(), 0,
                                    reinterpret_cast<sockaddr*>(&source), &source_size);
    if (size < 0) return;
    const auto host = std::ranges::find_if(placement_.hosts, [&](const sockaddr_in& known) {
      return known.sin_addr.s_addr == source.sin_addr.s_addr && known.sin_port == source.sin_port;
    });
    if (host != placement_.hosts.end())
      unpack(senders_[host - placement_.hosts.begin()], frames_.keep(size), flights);
  }
}

void Trunk::unpack(Sender& sender, Slice bundle, std::vector<Flight>& flights) {
  const auto header = take<BundleHeader>(bundle);
  if (!header) return;
  ++received_;
  if (sender.number_last && header->number > *sender.number_last)
    lost_ += header->number - *sender.number_last - 1;
  sender.number_last = header->number;
  const Duration lag = sender.lag.update(header->sent, Instant::clock::now());

  const std::size_t sites = placement_.host_of_site.size();
  while (const auto flight = take<FlightHeader>(bundle)) {
    // A host may be left over from a run of another scenario.
    if (flight->from >= sites || flight->to >= sites || !placement_.is_here(flight->to)) return;
    if (flight->frame_size > bundle.size()) return;
    if (std::optional<Packet> packet = Packet::parse(bundle.part(0, flight->frame_size)))
      flights.push_back({flight->due + lag, flight->from, flight->to, *std::move(packet)});
    bundle = bundle.after(flight->frame_size);
  }
}

}  // namespace tallyrun::lab::wan
