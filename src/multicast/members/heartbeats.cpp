#include "multicast/members/heartbeats.h"

#include "multicast/members/hubs.h"

namespace tallyrun::multicast {
namespace {

// A period's heartbeats leave in this many batches: no burst, and few wake-ups.
constexpr std::size_t kBatchesPerPeriod = 20;
constexpr std::size_t kRunsRemembered = 4;
// The largest note leaves no room for a version, which can wait for the next heartbeat.
constexpr std::size_t kNoteBytesBesideVersion = 900;

// Serials wrap around, as in RFC 1982, so that no false one is too high to be passed.
bool is_after(std::uint64_t serial, std::uint64_t other) {
  return static_cast<std::int64_t>(serial - other) > 0;
}

}  // namespace

Duration heartbeat_period(std::size_t members, Rate link_smallest) {
  constexpr double kBytesEach = 140, kLinkDivisor = 100;
  // Among many members, the work of handling heartbeats sets the lower bound. The upper one keeps one tiny
  // link from slowing everyone's reactions.
  constexpr Duration kLeast = 250ms, kLeastEach = 4ms, kMost = 600ms, kMostEach = 5ms;
  const auto count = static_cast<Duration::rep>(members);
  const Duration affordable =
      (link_smallest / kLinkDivisor).time_for(kBytesEach * static_cast<double>(members));
  return std::clamp(affordable, std::max(kLeast, count * kLeastEach), std::max(kMost, count * kMostEach));
}

Heartbeats::Heartbeats(const Context& context, ControlRouter& router, Outbox& outbox, Random& random,
                       Compose compose, Instant now)
    : context_{context},
      router_{router},
      outbox_{outbox},
      compose_{std::move(compose)},
      run_{static_cast<std::uint32_t>(random.next())},
      turn_{random.below(UINT16_MAX)},
      round_due_{now} {
  router_.on_run(context.self(), run_);
}

void Heartbeats::on_group() { correspondents_.resize(context_.peers.size()); }

void Heartbeats::hurry_all() {
  for (const Group::Member& member : context_.group.members) hurry(member.id);
}

std::optional<std::uint64_t> Heartbeats::Correspondent::serial_heard_in(std::uint32_t wanted) const {
  if (run == wanted) return serial_heard;
  const auto left = std::ranges::find(runs_before, wanted, &RunLeft::run);
  return left == runs_before.end() ? std::nullopt : std::optional{left->serial_heard};
}

// A run is a member's life between two starts. Runs are random numbers with no order, and a forwarder may
// bring an old heartbeat. So one from a run that a live member has left is stale, unless it comes directly
// and the newer run was only ever forwarded, which makes the newer one the replay.
bool Heartbeats::is_stale(const Peer& author, const Heartbeat& heartbeat, bool direct, Instant now) const {
  const Correspondent& known = correspondents_[index_of(author.id)];
  const std::optional<std::uint64_t> heard = known.serial_heard_in(heartbeat.run);
  if (!heard) return false;
  const bool is_old = !is_after(heartbeat.serial, *heard);
  if (known.run == heartbeat.run) return is_old;
  if (!direct && is_old) return true;
  return context_.is_live(author, now) && (!direct || known.heard_directly);
}

void Heartbeats::on_new_run(MemberId author, const Heartbeat& heartbeat) {
  Correspondent& known = correspondents_[index_of(author)];
  if (known.run) {
    known.runs_before.insert(known.runs_before.begin(), {*known.run, known.serial_heard});
    known.runs_before.resize(std::min(known.runs_before.size(), kRunsRemembered));
  }
  if (known.run || is_small(context_) || heartbeat.report.is_hub()) hurry(author);
  known.run = heartbeat.run;
  router_.on_run(author, heartbeat.run);
  known.heard_directly = false;
  known.version.reset();
  known.lull.end();
}

Heartbeats::News Heartbeats::on_heartbeat(MemberId author, const Heartbeat& heartbeat, bool direct,
                                          Instant now) {
  Correspondent& known = correspondents_[index_of(author)];
  // If we once heard too high a serial under the author's name, we ignore lower ones, and tell the author to
  // skip
  // ahead. Here we do the same when told.
  if (heartbeat.serial_awaited != 0 && is_after(heartbeat.serial_awaited, known.serial_sent))
    known.serial_sent = heartbeat.serial_awaited;
  if (is_stale(context_.peer(author), heartbeat, direct, now)) {
    known.serial_awaited = *known.serial_heard_in(heartbeat.run);
    return News::kStale;
  }
  known.serial_awaited = 0;
  const bool restarted = known.run && known.run != heartbeat.run;
  if (known.run != heartbeat.run) on_new_run(author, heartbeat);
  known.heard_directly |= direct;
  known.serial_heard = heartbeat.serial;
  if (heartbeat.version) known.version = heartbeat.version;
  known.wants_version = heartbeat.wants_version;
  return restarted ? News::kRestarted : News::kFresh;
}

std::optional<Version> Heartbeats::version_of(MemberId member) const {
  if (member == context_.self()) return context_.settings.version;
  return context_.knows(member) ? correspondents_[index_of(member)].version : std::nullopt;
}

WireVersion Heartbeats::wire_version_with(MemberId member) const {
  const std::optional<Version> theirs = version_of(member);
  return theirs ? std::clamp(theirs->wire, kWireVersionMin, context_.settings.version.wire) : kWireVersionMin;
}

void Heartbeats::poll(Instant now) {
  const std::vector<Group::Member>& members = context_.group.members;
  const Duration period = context_.timing.heartbeat;
  const std::size_t batch = (members.size() + kBatchesPerPeriod - 1) / kBatchesPerPeriod;
  if (now >= round_due_) {
    for (std::size_t i = 0; i < batch; ++i, ++turn_) {
      if (const MemberId to = members[turn_ % members.size()].id; !is_spared(to, now)) send(to, false, now);
      knock_again(members[(turn_ + members.size() * 3 / 4) % members.size()].id, now);
    }
    const Duration step = scaled(period, static_cast<double>(batch) / static_cast<double>(members.size()));
    round_due_ = std::max(round_due_, now - step) + step;
  }
  for (const MemberId peer : urgent_.take_due(context_.timing, outbox_.retries, now)) send(peer, true, now);
}

// In a lull the peers take turns, so that every round has as many. A late host keeps its news until then.
bool Heartbeats::is_spared(MemberId to, Instant now) {
  Correspondent& known = correspondents_[index_of(to)];
  if (!known.lull.holds(context_, context_.peer(to), now) || known.awaits_next) return false;
  const std::size_t members = context_.group.members.size();
  const std::size_t rounds = 1 + context_.timing.lull() / context_.timing.heartbeat;
  if ((turn_ / members + index_of(to)) % rounds == 0) return false;
  return !(known.lull.is_news(context_.report, members) && outbox_.retries.spend(1, now));
}

// A member that has restarted has no keys, so a hub's first heartbeat only makes it exchange some. It knows
// of no hub to write to, so a second heartbeat follows after a quarter of the period.
void Heartbeats::knock_again(MemberId to, Instant now) {
  const bool is_silent = now - context_.peer(to).heard > context_.timing.liveness();
  if (is_silent && context_.report.is_hub() && !is_small(context_)) send(to, false, now);
}

void Heartbeats::send(MemberId to, bool urgent, Instant now) {
  Correspondent& known = correspondents_[index_of(to)];
  urgent |= urgent_.remove(to);
  if (to == context_.self() || !context_.knows(to)) return;
  const Peer& peer = context_.peer(to);
  const Bytes note = write_note_(to);
  Heartbeat heartbeat{.run = run_, .serial = ++known.serial_sent, .report = context_.report, .note = note};
  if (!context_.is_live(peer, now)) heartbeat.serial_awaited = known.serial_awaited;
  if (known.wants_version && note.size() <= kNoteBytesBesideVersion)
    heartbeat.version = context_.settings.version;
  heartbeat.wants_version = !known.version;
  heartbeat.in_lull = known.lull.holds(context_, peer, now);
  known.awaits_next = urgent || !heartbeat.in_lull;
  known.lull.on_told(context_.report);
  compose_(peer, heartbeat, now);
  router_.send(to, ControlMessage::Kind::kHeartbeat, encode(heartbeat), urgent, now);
  // After the heartbeat, so that a peer knows of our restart before it reads our clock.
  if (router_.writes_directly(peer, now))
    outbox_.send(to, peer.path.probe(!context_.is_direct(peer, now), now));
}

}  // namespace tallyrun::multicast
