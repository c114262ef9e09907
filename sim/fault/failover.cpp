// The faults and the stories in which a member has two nodes.
#include "sim/fault/clone.h"
#include "sim/fault/storm.h"

namespace tallyrun::sim::fault {

void Faults::fail_over(MemberId member, Duration length, Duration gap) {
  Machine& machine = world_.machine(member);
  if (!machine.is_up()) return;
  note(member, "fails over to a copy of its disks", length);
  hold(member, gap);
  const auto first = std::make_shared<Clone>(world_, machine, dice_.split());
  world_.oracle.record(member).booted_at = world_.timeline.now();
  machine.slate().clear();
  // Each start raises the first's epoch, until none of the second's stands in its way.
  for (Duration at = length / 3; at < length - 500ms; at += dice_.spread(200ms, 2s))
    later(at, [first] { first->restart(); });
  later(length, [=, this, &machine, left_at = world_.timeline.now(), replacements = replacements_[member]] {
    first->stop();
    if (replacements != replacements_[member]) return;
    note(member, "fails back", gap);
    hold(member, gap);
    replace(member, Disks::kBoth, left_at);
    restore(member, machine.origin_log(), first->origin_log());
    restore(member, machine.replicas(), first->replicas());
    machine.slate() = first->slate();
    Record& record = world_.oracle.record(member);
    record.rewound_at = world_.timeline.now();
    // Its mark then says what a rash operator would.
    if (world_.trace.limit(!first->was_told(), "a first node never heard of the second"))
      record.vouched_for_at = world_.timeline.now();
  });
}

void Storm::fail_over(MemberId member) {
  const Duration how_long = dice_.spread(3s, 12s);
  const MemberId holder = anybody();
  if (holder == member || dice_.chance(0.4)) return faults_.fail_over(member, how_long, length());
  // As in forget_commits: what just a quorum has committed is in the end only with the holder, which is away.
  std::vector<MemberId> others = world_.members();
  const auto sleepers = std::ssize(others) / 3;
  std::erase_if(others, [&](MemberId other) { return other == holder || other == member; });
  faults_.partition({others.begin(), others.begin() + sleepers}, how_long);
  for (Producer& producer : world_.producers) producer.produce(1, how_long / 2);
  faults_.fail_over(member, how_long, 100ms);
  for (const MemberId other : std::span{others}.subspan(sleepers))
    faults_.later(how_long, [=, this] { faults_.wipe(other, Disks::kBoth, 100ms); });
  faults_.later(how_long, [=, this] { faults_.partition({holder}, dice_.spread(1s, 8s)); });
}

}  // namespace tallyrun::sim::fault
