// The bytes of a heartbeat with its note, and the time to write and read one: packed, and as protobuf.
#include <cstdio>
#include <ctime>

#include "custody/talking/note.h"
#include "heartbeat.pb.h"
#include "multicast/wire/fields.h"
#include "multicast/wire/report.h"

using namespace tallyrun;
using namespace multicast;

std::uint32_t squeeze(double amount) { return std::lround(1400 * std::log2(1 + amount)); }
std::uint32_t squeeze(Rate rate) { return squeeze(rate.bytes_per_second); }
std::uint32_t squeeze(Duration span) { return squeeze(static_cast<double>(span / 1us)); }
volatile double sink;

std::size_t packed(Heartbeat heartbeat, const custody::Note& note) {
  const Bytes text = encode(note);
  heartbeat.note = text;
  const Bytes bytes = encode(heartbeat);
  sink = custody::parse_note(decode_heartbeat(bytes)->note)->floor;
  return bytes.size();
}

std::size_t tagged(Heartbeat heartbeat, const custody::Note& note) {
  const Report& report = heartbeat.report;
  TaggedNote inner;
  inner.set_roster_version(note.roster_version), inner.set_floor(note.floor),
      inner.set_promised(note.promised);
  inner.set_counter_synced(note.counter_synced), inner.set_held(note.held.next),
      inner.set_mark(note.held.mark);
  inner.set_unconsumed(note.held.next - note.consumed);
  TaggedHeartbeat out;
  out.set_run(heartbeat.run), out.set_serial(heartbeat.serial), out.set_echo(heartbeat.echo);
  out.set_uplink(squeeze(report.uplink)), out.set_uplink_used(squeeze(report.uplink_used));
  out.set_downlink(squeeze(report.downlink)), out.set_downlink_used(squeeze(report.downlink_used));
  out.set_output(squeeze(report.output)), out.set_intake(squeeze(report.intake)),
      out.set_demand(squeeze(report.demand));
  out.set_stream_end(report.stream_end), out.set_round_trip_farthest(squeeze(report.round_trip_farthest));
  out.set_lateness(squeeze(report.lateness)), out.set_held_end(heartbeat.held_end);
  out.set_planned(squeeze(heartbeat.planned)), out.set_datagram_largest(heartbeat.datagram_largest);
  if (const auto& terms = report.terms) {
    TaggedTerms& to = *out.mutable_terms();
    to.set_capacity(squeeze(terms->capacity)), to.set_spare(squeeze(terms->spare));
    to.set_pressure(squeeze(terms->pressure * 1e4)), to.set_price(squeeze(terms->price)),
        to.set_queue(squeeze(terms->queue));
  }
  out.set_note(inner.SerializeAsString());
  const std::string bytes = out.SerializeAsString();

  TaggedHeartbeat in;
  TALLYRUN_CHECK(in.ParseFromString(bytes) && inner.ParseFromString(in.note()));
  const auto expand = [](std::initializer_list<std::uint32_t> all) {
    for (const std::uint32_t it : all) sink = std::exp2(it / 1400.0) - 1;
  };
  expand({in.uplink(), in.uplink_used(), in.downlink(), in.downlink_used(), in.output(), in.intake(),
          in.demand(), in.round_trip_farthest(), in.lateness(), in.planned()});
  if (const TaggedTerms& terms = in.terms(); in.has_terms())
    expand(
        {terms.capacity(), terms.spare(), terms.pressure(), terms.price(), terms.queue(), terms.penalty()});
  return bytes.size();
}

void measure(const char* name, auto codec, const Heartbeat& heartbeat, const custody::Note& note) {
  constexpr int kRounds = 500'000;
  const std::clock_t start = std::clock();
  for (int round = 0; round < kRounds; ++round) codec(heartbeat, note);
  std::printf("%s: %zu bytes, %.0f ns; ", name, codec(heartbeat, note),
              1e9 * (std::clock() - start) / CLOCKS_PER_SEC / kRounds);
}

int main() {
  // After an hour of service.
  const custody::Note note{.roster_version = 3,
                           .floor = 15'000,
                           .promised = 5 << 24,
                           .counter_synced = 3600,
                           .held = {40'000, UINT64_MAX},
                           .consumed = 39'980};
  Heartbeat plain{0x9e3779b9,
                  14'400,
                  {{1e8}, {8e7}, {1e8}, {7e7}, {9e7}, {9e7}, {2e6}, 4'000'000'000, 300ms, 1ms},
                  {},
                  3'900'000'000};
  plain.echo = 0x7f4a7c15;
  Heartbeat hub = plain;
  hub.report.terms = RelayTerms{{{1e6}, {2e5}, 0.8, 40ms}, 20ms};
  hub.planned = {3e4}, hub.datagram_largest = 1449;
  for (int run = 0; run < 3; ++run) {
    for (Heartbeat heartbeat : {hub, plain}) {
      measure("packed", packed, heartbeat, note);
      measure("protobuf", tagged, heartbeat, note);
      heartbeat.version.emplace();
      measure("packed, with a version", packed, heartbeat, note);
      std::puts(heartbeat.report.is_hub() ? "hub" : "other member");
    }
  }
}
