#include "multicast/members/heartbeats.h"

#include "multicast/members/hubs.h"

namespace tallyrun::multicast {
namespace {

// A period's heartbeats leave in this many batches: no burst, and few wake-ups.
constexpr std::size_t kBatchesPerPeriod = 20;
constexpr std::size_t kRunsRemembered = 4;

// Serials wrap around, as in RFC 1982, so that no false one is too high to be passed.
bool is_after(std::uint64_t serial, std::uint64_t other) {
  return static_cast<std::int64_t>(serial - other) > 0;
}

}  // namespace

Duration heartbeat_period(std::size_t members, Rate link_smallest) {
  constexpr double kBytesEach = 140;
  const auto count = static_cast<Duration::rep>(members);
  const Duration affordable = (link_smallest / 100).time_for(kBytesEach * static_cast<double>(members));
  // The upper bound keeps one tiny link from slowing everyone's reactions. In a large network it is
  // what decides, and the forwarders' bundling makes up for it.
  return std::clamp(affordable, std::max<Duration>(250ms, count * 4ms),
                    std::max<Duration>(600ms, count * 5ms));
}

Heartbeats::Heartbeats(Context& context, ControlRouter& router, Compose compose, Instant now)
    : context_{context},
      router_{router},
      compose_{std::move(compose)},
      run_{static_cast<std::uint32_t>(context.random.next())},
      turn_{context.random.below(UINT16_MAX)},
      round_due_{now} {}

void Heartbeats::on_group() { correspondents_.resize(context_.peers.size()); }

void Heartbeats::set_note(MemberId peer, Bytes note, bool urgent) {
  correspondents_[index_of(peer)].note = std::move(note);
  if (urgent) hurry(peer);
}

void Heartbeats::hurry_all() {
  for (const Group::Member& member : context_.group.members) hurry(member.id);
}

std::optional<std::uint64_t> Heartbeats::Correspondent::serial_heard_in(std::uint32_t wanted) const {
  if (run == wanted) return serial_heard;
  const auto left = std::ranges::find(runs_before, wanted, &RunLeft::run);
  return left == runs_before.end() ? std::nullopt : std::optional{left->serial_heard};
}

// Runs have no order, and a forwarder may bring a heartbeat late, or again. So while a peer is heard from, a
// run that it has left stays left, unless it speaks to us itself and its successor never has.
bool Heartbeats::is_stale(const Peer& author, const Heartbeat& heartbeat, bool direct, Instant now) const {
  const Correspondent& known = correspondents_[index_of(author.id)];
  const std::optional<std::uint64_t> heard = known.serial_heard_in(heartbeat.run);
  if (!heard) return false;
  const bool is_old = !is_after(heartbeat.serial, *heard);
  if (known.run == heartbeat.run) return is_old;
  if (!direct && is_old) return true;
  return context_.is_live(author, now) && (!direct || known.heard_directly);
}

void Heartbeats::on_new_run(Peer& author, const Heartbeat& heartbeat) {
  Correspondent& known = correspondents_[index_of(author.id)];
  if (known.run) {
    known.runs_before.insert(known.runs_before.begin(), {*known.run, known.serial_heard});
    known.runs_before.resize(std::min(known.runs_before.size(), kRunsRemembered));
    // Its clock and its counts start afresh.
    author.path = {};
    author.core = {};
  }
  if (known.run || is_small(context_) || heartbeat.report.terms) hurry(author.id);
  known.run = heartbeat.run;
  known.heard_directly = false;
}

bool Heartbeats::on_heartbeat(MemberId author, const Heartbeat& heartbeat, bool direct, Instant now) {
  Correspondent& known = correspondents_[index_of(author)];
  Peer& peer = context_.peer(author);
  // One false serial must not silence a member for the rest of its run. Since an old heartbeat may never
  // count, it is the author that skips ahead.
  if (heartbeat.serial_awaited != 0 && is_after(heartbeat.serial_awaited, known.serial_sent))
    known.serial_sent = heartbeat.serial_awaited;
  if (is_stale(peer, heartbeat, direct, now)) {
    known.serial_awaited = *known.serial_heard_in(heartbeat.run);
    return false;
  }
  known.serial_awaited = 0;
  if (known.run != heartbeat.run) on_new_run(peer, heartbeat);
  known.heard_directly |= direct;
  known.serial_heard = heartbeat.serial;
  peer.report = heartbeat.report;
  peer.planned = heartbeat.planned;
  peer.reported = now;
  peer.relay_queue = peer.report.terms ? peer.report.terms->queue : 0s;
  return true;
}

void Heartbeats::poll(Instant now) {
  const std::vector<Group::Member>& members = context_.group.members;
  const Duration period = context_.timing.heartbeat;
  const std::size_t batch = (members.size() + kBatchesPerPeriod - 1) / kBatchesPerPeriod;
  if (now >= round_due_) {
    for (std::size_t i = 0; i < batch; ++i, ++turn_) {
      send(members[turn_ % members.size()].id, false, now);
      knock_again(members[(turn_ + members.size() * 3 / 4) % members.size()].id, now);
    }
    const Duration step = scaled(period, static_cast<double>(batch) / static_cast<double>(members.size()));
    round_due_ = std::max(round_due_, now - step) + step;
  }
  for (const MemberId peer : urgent_.take_due(context_.timing, now)) send(peer, true, now);
}

// A member that has come back cannot read a hub's first heartbeat, which only makes it dial. It knows of no
// hub to write to, so a second follows after a quarter of the period.
void Heartbeats::knock_again(MemberId to, Instant now) {
  const bool is_silent = now - context_.peer(to).heard > context_.timing.liveness();
  if (is_silent && context_.report.terms && !is_small(context_)) send(to, false, now);
}

void Heartbeats::send(MemberId to, bool urgent, Instant now) {
  Correspondent& known = correspondents_[index_of(to)];
  urgent |= urgent_.remove(to);
  if (to == context_.self() || !context_.knows(to)) return;
  const Peer& peer = context_.peer(to);
  Heartbeat heartbeat{
      .run = run_, .serial = ++known.serial_sent, .report = context_.report, .note = known.note};
  if (!context_.is_live(peer, now)) heartbeat.serial_awaited = known.serial_awaited;
  compose_(peer, heartbeat, now);
  router_.send(to, ControlMessage::Kind::kHeartbeat, encode(heartbeat), urgent, now);
  // After the heartbeat, so that a peer knows of our restart before it reads our clock.
  if (router_.writes_directly(peer, now))
    context_.send(to, peer.path.probe(!context_.is_direct(peer, now), now));
}

}  // namespace tallyrun::multicast
