// A second process with a member's key, on disks of its own. The peers judge it as their transports would.
// None takes its datagrams, since the oracle can follow only one node of a member.
#pragma once

#include "sim/fault/machine.h"

namespace tallyrun::sim::fault {

class Clone {
 public:
  // With the disks and the mark that the machine has now.
  Clone(World& world, Machine& original, Dice dice);
  ~Clone() { stop(); }

  void restart();
  void stop();

  // Most of the other voters have turned it away, and it has had time to note that.
  bool was_told() const { return was_told_; }
  Disk::Backup origin_log() const { return origin_log_.backup(); }
  Disk::Backup replicas() const { return replicas_.backup(); }
  const Bytes& slate() const { return slate_; }

 private:
  struct Process;

  void enter(Duration delay, Machine::Action action);
  void poll(Instant now);
  void check_silence(Instant now);

  World& world_;
  Machine& original_;
  Dice dice_;
  Disk origin_log_, replicas_;
  Mounts mounts_{origin_log_, replicas_};
  Bytes slate_;
  std::shared_ptr<Process> process_;
  bool was_told_ = false;
};

}  // namespace tallyrun::sim::fault
