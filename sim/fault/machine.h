// One member's computer: its disks, its clock, and the process that runs the real engine.
#pragma once

#include "base/incumbent.h"
#include "engine/engine.h"
#include "sim/fault/crew.h"
#include "sim/fault/disk.h"
#include "sim/fault/network.h"
#include "sim/fault/oracle/chronicle.h"

namespace tallyrun::sim::fault {

struct World;

class Machine {
 public:
  using Action = std::function<void(Instant now)>;

  // It begins held.
  Machine(World& world, MemberId id);
  ~Machine();

  MemberId id() const { return id_; }
  const engine::Settings& settings() const;
  Disk& origin_log() { return origin_log_; }
  Disk& replicas() { return replicas_; }
  Bytes& slate() { return slate_; }
  bool holds(const Entry& entry) { return disk_for(entry.origin()).holds(entry); }
  bool has_bytes_of(const Entry& entry) { return disk_for(entry.origin()).has_bytes_of(entry); }

  // Kills the process, and keeps it from starting.
  void hold();
  void release();
  // As before a planned stop. `then` runs once the node is done, or has had five seconds.
  void retire(std::function<void()> then);
  void lose_power();
  // Of a machine that is down: exchanges it for a spare one, and back. The disks move with the node.
  void move();
  void pause(Duration length);
  // The process will die at one of its next changes to a disk, and `then` runs.
  void die_in_a_write(std::function<void()> then);
  void spare_writes();

  bool is_up() const { return process_ != nullptr; }
  bool fails_to_start() const { return holds_ == 0 && !is_up(); }
  bool is_awake() const;
  // Counts the starts.
  std::uint64_t run() const { return run_; }
  Moment started_at() const { return started_at_; }
  const std::shared_ptr<const ledger::Roster>& roster() const { return roster_; }
  // Both only while it is up. Whatever changes the engine belongs in an action.
  engine::Engine& engine();
  engine::Status status();
  // By its own clock.
  Instant now() const;

  // Runs `action` in the present process after a delay, or later if it is paused, or never if it has ended.
  void enter(Duration delay, Action action);
  void receive(const Datagram& datagram);
  // While it is up: it has heard that member's own machine within a lease.
  bool would_turn_clone_away(MemberId member);
  // Runs whenever the process ends, while the engine still exists.
  void on_exit(std::function<void()> listener) { exit_listeners_.push_back(std::move(listener)); }

 private:
  struct Process;

  Disk::Watchers watchers();
  Disk& disk_for(MemberId origin) { return origin == id_ ? origin_log_ : replicas_; }
  void follow(std::shared_ptr<const ledger::Roster> roster);
  void start();
  void stop();
  bool died();
  void await_retirement(Moment deadline, std::function<void()> then);
  void perform(std::uint64_t run, const Action& action);
  void poll_at(Moment moment);
  void poll(Instant now);
  void send(const Train& train);

  World& world_;
  MemberId id_;
  Dice dice_;
  Disk origin_log_, replicas_;
  Mounts mounts_{origin_log_, replicas_};
  Clock clock_;
  Bytes slate_, spare_slate_;
  int holds_ = 1;
  std::uint64_t run_ = 0;
  Moment started_at_{};
  std::shared_ptr<const ledger::Roster> roster_;
  std::function<void()> on_death_;
  std::vector<std::function<void()>> exit_listeners_;
  std::unique_ptr<Process> process_;
};

}  // namespace tallyrun::sim::fault
