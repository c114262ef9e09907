#include "sim/fault/machine.h"

#include "sim/fault/allocations.h"
#include "sim/fault/world.h"

namespace tallyrun::sim::fault {
namespace {

constexpr Moment kNoMoment = Moment::max();
constexpr std::size_t kSocketDatagramsMax = 200;
// A node that polls this often in a row, with its deadline never ahead, is spinning.
constexpr int kOverduePollsMax = 5000;

Clock draw_clock(Dice& dice) { return {dice.spread(1s, 24h * 300), (dice.fraction() - 0.5) * 1e-3}; }

}  // namespace

struct Machine::Process {
  Crew crew;
  std::unique_ptr<engine::Engine> engine;
  Moment paused_until{};
  std::size_t datagrams_waiting = 0;
  Moment poll_due = kNoMoment;
  int overdue_polls = 0;
  std::map<MemberId, Incumbent> incumbents;
};

Machine::Machine(World& world, MemberId id)
    : world_{world},
      id_{id},
      dice_{world.dice.split()},
      origin_log_{dice_.next(), watchers()},
      replicas_{dice_.next(), watchers()},
      clock_{draw_clock(dice_)} {
  store::Settings stores = settings().store;
  stores.owner = {world.registry.network(), id};
  TALLYRUN_CHECK(engine::format(mounts_, stores).ok());
}

Machine::~Machine() {
  if (process_) process_->crew.stop();
}

Disk::Watchers Machine::watchers() {
  return {[this](ByteView bytes) { return world_.oracle.on_write(id_, bytes); },
          [this](Entry& entry) { world_.oracle.on_sync(id_, entry); }};
}

const engine::Settings& Machine::settings() const { return world_.setup.settings[index_of(id_)]; }
bool Machine::is_awake() const { return process_ && process_->paused_until <= world_.timeline.now(); }
engine::Engine& Machine::engine() {
  TALLYRUN_CHECK(is_up());  // after a broken rule the world stands still, and nothing starts again
  return *process_->engine;
}
engine::Status Machine::status() { return engine().status(now()); }
Instant Machine::now() const { return clock_.read(world_.timeline.now()); }

void Machine::hold() {
  ++holds_;
  stop();
}

void Machine::release() {
  --holds_;
  start();
}

void Machine::retire(std::function<void()> then) {
  enter(0s, [this](Instant now) { engine().retire(now); });
  await_retirement(world_.timeline.now() + 5s, std::move(then));
}

void Machine::await_retirement(Moment deadline, std::function<void()> then) {
  world_.timeline.after(10ms, [this, deadline, then = std::move(then), run = run_] {
    const bool is_busy = process_ && run == run_ && !engine().retired(now());
    is_busy&& world_.timeline.now() < deadline ? await_retirement(deadline, then) : then();
  });
}

void Machine::move() {
  TALLYRUN_CHECK(!process_);
  std::swap(slate_, spare_slate_);
}

void Machine::lose_power() {
  stop();
  slate_.clear();
  origin_log_.lose_power();
  replicas_.lose_power();
  clock_ = draw_clock(dice_);
}

void Machine::pause(Duration length) {
  if (process_) process_->paused_until = std::max(process_->paused_until, world_.timeline.now() + length);
}

void Machine::die_in_a_write(std::function<void()> then) {
  on_death_ = std::move(then);
  (dice_.chance(0.7) ? origin_log_ : replicas_).files().die_after(dice_.size(1, 30) - 1);
}

void Machine::spare_writes() {
  origin_log_.files().revive();
  replicas_.files().revive();
}

bool Machine::died() {
  if (!origin_log_.files().dead() && !replicas_.files().dead()) return false;
  stop();
  spare_writes();
  on_death_();
  return true;
}

void Machine::start() {
  if (holds_ > 0 || process_) return;
  ++run_;
  world_.oracle.record(id_).begin_run();
  started_at_ = world_.timeline.now();
  const auto schedule = [this](Duration delay, Action action) { enter(delay, std::move(action)); };
  process_.reset(new Process{Crew{schedule, dice_.split(), world_.setup.paces[index_of(id_)]}});
  // A node's file of the roster is not always kept up to date.
  const auto file = !roster_ || dice_.chance(0.5) ? world_.registry.file() : roster_;
  if (!roster_) roster_ = file;
  origin_log_.on_start();
  replicas_.on_start();
  engine::Settings with_clock = settings();
  with_clock.custody.wall_clock = [this] {
    return std::chrono::system_clock::time_point{world_.timeline.now()};
  };
  auto opened = engine::Engine::open(
      with_clock,
      {.files = mounts_,
       .workers = process_->crew,
       .keys = world_.registry.keys_of(id_),
       .roster = file,
       .seed = dice_.next(),
       .slate = {slate_, [this](ByteView bytes) { slate_.assign(bytes.begin(), bytes.end()); }}},
      clock_.read(started_at_));
  world_.trace.say(Detail::kFaults, "{} starts: {}", id_, opened.status().ToString());
  if (opened.ok()) {
    process_->engine = *std::move(opened);
    follow(engine().roster());
    poll_at(started_at_);
  } else {
    process_.reset();
    world_.timeline.after(500ms, [this] { start(); });
  }
  died();
}

void Machine::follow(std::shared_ptr<const ledger::Roster> roster) {
  roster_ = std::move(roster);
  world_.oracle.on_roster(id_, roster_);
}

void Machine::stop() {
  if (!process_) return;
  world_.oracle.inspect(*this);
  for (const auto& listener : exit_listeners_) listener();
  process_->crew.stop();
  process_.reset();
}

void Machine::enter(Duration delay, Action action) {
  world_.timeline.after(delay, [this, run = run_, action = std::move(action)] { perform(run, action); });
}

void Machine::perform(std::uint64_t run, const Action& action) {
  if (!process_ || run != run_) return;
  const Moment now = world_.timeline.now();
  if (!is_awake()) return enter(process_->paused_until - now, action);
  const std::uint64_t allocated = bytes_allocated();
  action(clock_.read(now));
  world_.oracle.on_work(id_, bytes_allocated() - allocated);
  if (!died()) poll_at(now + dice_.up_to(500us));
}

void Machine::receive(const Datagram& datagram) {
  if (!process_ || process_->datagrams_waiting == kSocketDatagramsMax) return;
  // The transport has sessions only with those whom its roster lists, and none outlives a restart.
  if (!roster_->find_present_or_former(datagram.from) || datagram.sent_at < started_at_) return;
  ++process_->datagrams_waiting;
  perform(run_, [this, datagram, at = clock_.read(world_.timeline.now())](Instant now) {
    --process_->datagrams_waiting;
    process_->incumbents[datagram.from].appoint(HostId{0});
    process_->incumbents[datagram.from].on_heard(HostId{0}, now);
    engine().on_datagram({datagram.from, datagram.bytes.view(), at, datagram.missed}, now);
  });
}

bool Machine::would_turn_clone_away(MemberId member) {
  return process_->incumbents[member].wait_for(HostId{1}, engine().lease(), now()) > 0s;
}

void Machine::poll_at(Moment moment) {
  if (process_->poll_due <= moment) return;
  process_->poll_due = moment;
  world_.timeline.at(moment, [this, moment, run = run_] {
    if (!process_ || run != run_ || process_->poll_due != moment) return;
    process_->poll_due = kNoMoment;
    if (!is_awake()) return poll_at(process_->paused_until);
    poll(clock_.read(moment));
  });
}

void Machine::poll(Instant now) {
  const std::uint64_t allocated = bytes_allocated();
  const engine::Output output = engine().poll(now);
  world_.oracle.on_work(id_, bytes_allocated() - allocated);
  if (output.roster) follow(output.roster);
  for (const custody::Notice& notice : output.notices) world_.oracle.on_notice(id_, notice);
  for (const Train& train : output.trains) send(train);

  const Instant deadline = engine().next_deadline();
  process_->overdue_polls = deadline <= now ? process_->overdue_polls + 1 : 0;
  world_.trace.expect(process_->overdue_polls < kOverduePollsMax, "no spinning", "{} never sleeps", id_);
  if (deadline != kNever)
    poll_at(std::max(clock_.moment_of(std::max(deadline, now)), world_.timeline.now() + 200us));
}

void Machine::send(const Train& train) {
  for (std::size_t index = 0; index < train.count(); ++index)
    world_.transmit({id_, train.to, train.datagram(index)});
}

}  // namespace tallyrun::sim::fault
