#include "sim/fault/clone.h"

#include "sim/fault/world.h"

namespace tallyrun::sim::fault {
namespace {

// A start writes again, and syncs, what a failed sync had left behind. The member may later deliver that.
Disk::Watchers noting_syncs_of(MemberId member) {
  return {[](ByteView) -> Entry* { return nullptr; },
          [member](Entry& entry) { entry.synced_by.insert(member); }};
}

}  // namespace

struct Clone::Process {
  Crew crew;
  std::unique_ptr<engine::Engine> engine;
  std::map<MemberId, Instant> refused_at;
  int polls_refused = 0;  // by most voters, in a row
};

Clone::Clone(World& world, Machine& original, Dice dice)
    : world_{world},
      original_{original},
      dice_{dice},
      origin_log_{dice_.next(), noting_syncs_of(original.id())},
      replicas_{dice_.next(), noting_syncs_of(original.id())},
      slate_{original.slate()} {
  origin_log_.restore(original.origin_log().backup());
  replicas_.restore(original.replicas().backup());
}

void Clone::restart() {
  stop();
  const MemberId id = original_.id();
  process_.reset(new Process{
      Crew{std::bind_front(&Clone::enter, this), dice_.split(), world_.setup.paces[index_of(id)]}});
  auto opened = engine::Engine::open(
      original_.settings(),
      {.files = mounts_,
       .workers = process_->crew,
       .keys = world_.registry.keys_of(id),
       .roster = original_.roster(),
       .seed = dice_.next(),
       .slate = {slate_, [this](ByteView bytes) { slate_.assign(bytes.begin(), bytes.end()); }}},
      Instant{world_.timeline.now() + 1h});
  world_.trace.say(Detail::kFaults, "the clone of {} starts: {}", id, opened.status().ToString());
  if (!opened.ok()) return stop();
  process_->engine = *std::move(opened);
  enter(0s, std::bind_front(&Clone::poll, this));
}

void Clone::stop() {
  if (process_) process_->crew.stop();
  process_.reset();
}

void Clone::enter(Duration delay, Machine::Action action) {
  world_.timeline.after(delay, [this, process = std::weak_ptr{process_}, action = std::move(action)] {
    if (!process.expired()) action(Instant{world_.timeline.now() + 1h});
  });
}

void Clone::poll(Instant now) {
  const engine::Output output = process_->engine->poll(now);
  check_silence(now);
  const MemberId id = original_.id();
  for (const Train& train : output.trains) {
    Machine& peer = world_.machine(train.to);
    if (!peer.is_awake() || !world_.network.is_open(id, train.to) || !world_.network.is_open(train.to, id))
      continue;
    const bool refuses = peer.would_turn_clone_away(id);
    process_->refused_at[train.to] = refuses ? now : kLongAgo;
    process_->engine->on_verdict(
        train.to,
        {refuses ? std::optional{"its other address"} : std::nullopt, peer.engine().candidacy().posture},
        now);
  }
  enter(20ms, std::bind_front(&Clone::poll, this));
}

void Clone::check_silence(Instant now) {
  std::vector<MemberId> voters = process_->engine->roster()->voters();
  std::erase(voters, original_.id());
  const auto refuses = [&](MemberId voter) {
    return process_->refused_at.contains(voter) && process_->refused_at.at(voter) > now - 2s;
  };
  const bool is_refused = 2 * std::ranges::count_if(voters, refuses) > std::ssize(voters);
  process_->polls_refused = is_refused ? process_->polls_refused + 1 : 0;
  if (process_->polls_refused < 2) return;
  was_told_ = true;
  world_.trace.expect(is_standing_by(process_->engine->candidacy().posture), "a second node stands by",
                      "the clone of {} speaks, though most voters turn it away", original_.id());
}

}  // namespace tallyrun::sim::fault
