#include "net/greeting.h"

#include <fmt/core.h>

#include <filesystem>
#include <fstream>

#include "base/codec.h"
#include "ledger/roster.h"

namespace tallyrun::net {
namespace {

constexpr unsigned kHasBatches = 1, kUnfit = 2, kLevelShift = 8;

std::uint16_t pack(const Candidacy& candidacy) {
  return static_cast<std::uint16_t>((candidacy.posture == Posture::kStandingByWithBatches ? kHasBatches : 0) |
                                    (candidacy.is_fit ? 0 : kUnfit) |
                                    unsigned{candidacy.feature_level} << kLevelShift);
}

Candidacy unpack(Posture posture, std::uint16_t bits) {
  if (is_standing_by(posture))
    posture = (bits & kHasBatches) != 0 ? Posture::kStandingByWithBatches : Posture::kStandingBy;
  return {posture, (bits & kUnfit) == 0, static_cast<std::uint8_t>(bits >> kLevelShift)};
}

}  // namespace

HostId host_id(const Endpoint& listening) {
  std::string boot;
  std::ifstream{"/proc/sys/kernel/random/boot_id"} >> boot;
  std::error_code error;
  const std::string space = std::filesystem::read_symlink("/proc/thread-self/ns/net", error);
  // Without /proc, each start counts as another host.
  const ledger::NetworkId salt = boot.empty() || error ? ledger::new_network_id() : ledger::NetworkId{};
  const std::string place = fmt::format("{} {} {}", boot, space, to_string(listening));
  const ledger::Digest digest = ledger::Hasher{"tallyrun host v1", salt}.bytes(as_bytes(place)).finish();
  return HostId{Reader{digest}.fixed<std::uint64_t>()};
}

// key number:u8, host:u64, port:u16, posture:u8, roster version:u64, and of the rival: the wait in
// milliseconds:u32, which is zero if there is none, its IPv6 or mapped address:16, and its port:u16.
// Without a rival, that port has the rest of the candidacy, since older peers do not look there.
Bytes encode(const Greeting& greeting) {
  const Rival rival = greeting.rival.value_or(Rival{});
  const asio::ip::address address = rival.endpoint.address();
  Bytes bytes;
  Writer out{bytes};
  out.fixed(greeting.key_number);
  out.fixed(static_cast<std::uint64_t>(greeting.node.host));
  out.fixed(greeting.node.port);
  out.fixed(static_cast<std::uint8_t>(greeting.node.stands_by() ? Posture::kStandingBy
                                                                : greeting.node.candidacy.posture));
  out.fixed(greeting.roster_version);
  out.fixed(static_cast<std::uint32_t>(std::chrono::ceil<std::chrono::milliseconds>(rival.wait).count()));
  out.bytes(
      (address.is_v6() ? address.to_v6() : make_address_v6(asio::ip::v4_mapped, address.to_v4())).to_bytes());
  out.fixed(greeting.rival ? rival.endpoint.port() : pack(greeting.node.candidacy));
  return bytes;
}

Greeting parse_greeting(ByteView bytes) {
  Reader in{bytes};
  Greeting greeting{
      in.fixed<std::uint8_t>(),
      {HostId{in.fixed<std::uint64_t>()}, in.fixed<std::uint16_t>(), {Posture{in.fixed<std::uint8_t>()}}},
      in.fixed<std::uint64_t>()};
  const Duration wait = std::chrono::milliseconds{in.fixed<std::uint32_t>()};
  asio::ip::address_v6::bytes_type address{};
  std::ranges::copy(in.bytes(address.size()), address.begin());
  const auto port = in.fixed<std::uint16_t>();
  if (wait > 0s) greeting.rival = {{unmapped(asio::ip::address_v6{address}), port}, wait};
  greeting.node.candidacy = unpack(greeting.node.candidacy.posture, greeting.rival ? 0 : port);
  return greeting;
}

}  // namespace tallyrun::net
