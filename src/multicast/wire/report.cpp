#include "multicast/wire/report.h"

#include "base/extensions.h"
#include "multicast/wire/fields.h"

namespace tallyrun::multicast {
namespace {

constexpr std::array kRates{&Report::uplink, &Report::uplink_used, &Report::downlink, &Report::downlink_used,
                            &Report::output, &Report::intake,      &Report::demand,   &Report::checks};
// From bit 1 up; bit 0 says that relay terms follow.
constexpr std::array kFlags{&Report::catching_up,
                            &Report::muted,
                            &Report::gathering,
                            &Report::sees_loss,
                            &Report::downlink_congested,
                            &Report::meeting,
                            &Report::respreading,
                            &Report::flooded,
                            &Report::stranded};
constexpr std::uint64_t kOutputUntried = 1 << 14, kIntakeUntried = 1 << 15;
constexpr std::uint64_t kOverdue = 1 << 16;
constexpr std::uint64_t kHasPlace = 1 << 17;
constexpr std::uint64_t kHasMissed = 1 << 18;
constexpr std::uint64_t kWantsVersion = 1 << 19;
// An older peer ignores unknown flags, so a new one may announce no bytes. New fields are extensions.
constexpr std::uint64_t kHasExtensions = 1 << 20;
constexpr std::uint64_t kAwaitsVotes = 1 << 21;
constexpr std::uint64_t kInLull = 1 << 22;
constexpr std::uint64_t kIsAhead = 1 << 23, kServesFirst = 1 << 24;
constexpr std::uint64_t kVersionTag = 1, kDistancesTag = 2;
constexpr std::uint64_t kFollows = 1 << 10;
constexpr std::uint64_t kIntakeLimitShift = 11, kIntakeLimitMask = 3;
constexpr std::uint64_t kAwaitsSerial = 1 << 13;
constexpr double kLoadScale = 1e4;

void write(Writer& out, const RelayTerms& terms) {
  multicast::write(out, terms.capacity);
  multicast::write(out, terms.queue);
  multicast::write(out, terms.penalty);
  write_quantity(out, terms.load * kLoadScale);
}

RelayTerms read_terms(Reader& in) {
  return {read_rate(in), read_duration(in), read_duration(in), read_quantity(in) / kLoadScale};
}

void write(Writer& out, const Place& place) {
  out.varint(place.ticket);
  out.varint(place.bytes);
  out.varint(place.is_spent ? 1 : 0);
}

Place read_place(Reader& in) {
  return {static_cast<std::uint32_t>(in.varint(UINT32_MAX)), in.varint(UINT32_MAX), in.varint(1) == 1};
}

void write_extensions(Writer& out, const Heartbeat& heartbeat) {
  if (const std::optional<Version>& version = heartbeat.version) {
    write_extension(out, kVersionTag, [&](Writer& value) {
      const Release& release = version->release;
      value.varints({release.major, release.minor, release.patch, version->wire, version->feature_level});
    });
  }
  if (heartbeat.distances) {
    write_extension(out, kDistancesTag, [&](Writer& value) {
      multicast::write(value, heartbeat.distances->to_commit);
      value.sized_bytes(heartbeat.distances->round_trips);
    });
  }
  end_extensions(out);
}

void read_extensions_of(Reader& in, Heartbeat& heartbeat) {
  read_extensions(in, [&](std::uint64_t tag, Reader& value) {
    const auto number = [&] { return static_cast<std::uint16_t>(value.varint(UINT16_MAX)); };
    if (tag == kVersionTag) heartbeat.version = Version{{number(), number(), number()}, number(), number()};
    if (tag != kDistancesTag) return;
    const Duration to_commit = read_duration(value);
    const ByteView round_trips = value.sized_bytes();
    if (round_trips.size() <= Distances::kMembersMax)
      heartbeat.distances = Distances{to_commit, {round_trips.begin(), round_trips.end()}};
  });
}

}  // namespace

Bytes encode(const Heartbeat& heartbeat) {
  const Report& report = heartbeat.report;
  Bytes bytes;
  bytes.reserve(64 + heartbeat.note.size());
  Writer out{bytes};
  out.fixed(heartbeat.run);
  out.varint(heartbeat.serial);
  out.fixed(heartbeat.echo);
  std::uint64_t flags = report.is_hub() ? 1 : 0;
  for (std::size_t i = 0; i < kFlags.size(); ++i) flags |= report.*kFlags[i] ? 2U << i : 0;
  flags |= (static_cast<std::uint64_t>(report.intake_limit) & kIntakeLimitMask) << kIntakeLimitShift;
  if (heartbeat.follows) flags |= kFollows;
  if (heartbeat.in_lull) flags |= kInLull;
  if (heartbeat.wants_version) flags |= kWantsVersion;
  if (heartbeat.version || heartbeat.distances) flags |= kHasExtensions;
  if (heartbeat.serves_first) flags |= kServesFirst;
  if (report.is_ahead) flags |= kIsAhead;
  if (report.overdue) flags |= kOverdue;
  if (report.awaits_votes) flags |= kAwaitsVotes;
  if (report.place) flags |= kHasPlace;
  if (heartbeat.datagrams_missed > 0) flags |= kHasMissed;
  flags |= (report.output_untried ? kOutputUntried : 0) | (report.intake_untried ? kIntakeUntried : 0);
  out.varint(flags | (heartbeat.serial_awaited > 0 ? kAwaitsSerial : 0));
  if (heartbeat.serial_awaited > 0) out.varint(heartbeat.serial_awaited);
  for (const auto rate : kRates) write(out, report.*rate);
  out.varint(report.stream_end);
  out.varint(report.progress);
  write(out, report.round_trip_farthest);
  write(out, report.lateness);
  if (report.is_hub()) write(out, *report.terms);
  if (report.place) write(out, *report.place);
  write(out, heartbeat.uplink_recalled);
  out.varint(heartbeat.held_end);
  out.varint(heartbeat.datagram_largest);
  if (heartbeat.datagrams_missed > 0) out.varint(heartbeat.datagrams_missed);
  if ((flags & kHasExtensions) != 0) write_extensions(out, heartbeat);
  out.bytes(heartbeat.note);
  return bytes;
}

std::optional<Heartbeat> decode_heartbeat(ByteView bytes) {
  Reader in{bytes};
  Heartbeat heartbeat{in.fixed<std::uint32_t>(), in.varint()};
  heartbeat.echo = in.fixed<std::uint32_t>();
  Report& report = heartbeat.report;
  const std::uint64_t flags = in.varint();
  heartbeat.follows = (flags & kFollows) != 0;
  heartbeat.in_lull = flags & kInLull;
  heartbeat.serves_first = flags & kServesFirst;
  report.is_ahead = flags & kIsAhead;
  report.overdue = flags & kOverdue;
  report.awaits_votes = flags & kAwaitsVotes;
  report.output_untried = flags & kOutputUntried;
  report.intake_untried = flags & kIntakeUntried;
  if ((flags & kAwaitsSerial) != 0) heartbeat.serial_awaited = in.varint();
  for (std::size_t i = 0; i < kFlags.size(); ++i) report.*kFlags[i] = (flags & 2U << i) != 0;
  report.intake_limit = static_cast<IntakeLimit>(flags >> kIntakeLimitShift & kIntakeLimitMask);
  for (const auto rate : kRates) report.*rate = std::min(read_rate(in), kUnlimited);
  report.stream_end = in.varint(kOffsetMax);
  report.progress = in.varint();
  report.round_trip_farthest = read_duration(in);
  report.lateness = read_duration(in);
  if ((flags & 1) != 0) report.terms = read_terms(in);
  if ((flags & kHasPlace) != 0) report.place = read_place(in);
  heartbeat.uplink_recalled = read_rate(in);
  heartbeat.held_end = in.varint(kOffsetMax);
  heartbeat.datagram_largest = in.varint(UINT16_MAX);
  if ((flags & kHasMissed) != 0) heartbeat.datagrams_missed = in.varint();
  heartbeat.wants_version = (flags & kWantsVersion) != 0;
  if ((flags & kHasExtensions) != 0) read_extensions_of(in, heartbeat);
  heartbeat.note = in.bytes(in.left());
  if (!in.ok()) return std::nullopt;
  return heartbeat;
}

}  // namespace tallyrun::multicast
