#include "sim/fault/committed_client.h"

#include "sim/fault/oracle/boundaries.h"
#include "sim/fault/oracle/progress.h"

namespace tallyrun::sim::fault {

using Certified = absl::StatusOr<std::shared_ptr<const quorum::Certificate>>;

constexpr Duration kCutPatience = 10s;

CommittedClient::CommittedClient(World& world, Machine& machine, Dice dice)
    : world_{world}, machine_{machine}, dice_{dice} {
  machine_.on_exit([this] { subscription_.reset(); });
  act();
  watch();
}

void CommittedClient::watch() {
  const bool is_new = world_.timeline.now() - machine_.started_at() < 3s;
  world_.timeline.after(is_new || !machine_.is_up() ? 50ms : 1s, [this] { watch(); });
  if (machine_.is_up()) world_.commits.on_status(home(), machine_.status().custody);
}

void CommittedClient::act() {
  world_.timeline.after(dice_.spread(100ms, 3s), [this] { act(); });
  machine_.enter(0s, [this](Instant) {
    if (!subscription_ || has_lost_stream_) subscribe();
    if (dice_.chance(0.15)) ask_for_certificate();
  });
  if (dice_.chance(0.15)) ask_for_cut();
}

void CommittedClient::subscribe() {
  has_lost_stream_ = false;
  const auto wake = [this] { machine_.enter(dice_.up_to(2ms), [this](Instant) { read(); }); };
  subscription_ = machine_.engine().delivery().subscribe({.cursor = cursor_, .committed = true}, wake);
  wake();
}

void CommittedClient::read() {
  if (!subscription_) return;
  const absl::StatusOr<custody::Reading> reading = subscription_->read(dice_.size(1, 100'000));
  if (!reading.ok()) return subscription_.reset();
  for (const custody::Run& run : reading->runs) {
    const MemberId origin = run.block->header.origin;
    world_.trace.expect(run.first_sequence == next(origin), "exactly once, in order",
                        "the committed reader at {} got batch {} of {}, and not {}", home(),
                        run.first_sequence, origin, next(origin));
    world_.commits.on_committed(home(), run.hash);
    cursor_.positions[origin] = {run.first_sequence + run.batches.size(), run.hash};
  }
  for (const custody::StreamFault& fault : reading->faults) on_fault(fault);
  if (!reading->empty()) machine_.enter(0s, [this](Instant) { read(); });
}

// It is no named consumer, so it may be trimmed past.
void CommittedClient::on_fault(const custody::StreamFault& fault) {
  using enum custody::StreamFault::Kind;
  if (fault.kind == kOtherHistory)
    world_.commits.on_other_history(home(), fault.origin, cursor_.of(fault.origin));
  if (fault.kind == kOtherHistory || fault.kind == kTrimmed)
    cursor_.positions[fault.origin] = {stream_in(machine_.status().custody, fault.origin).first_sequence};
  has_lost_stream_ |= fault.kind == kOtherHistory || fault.kind == kTrimmed || fault.kind == kForked;
}

bool CommittedClient::has_cut(const quorum::Tips& tips) {
  const bool has_all = std::ranges::all_of(tips, [&](const auto& wanted) {
    const auto end = end_under(*world_.registry.file(), wanted.first);
    return (end && end->trimmed) || cut_[wanted.first].height >= wanted.second.height;
  });
  if (!has_all) ask_for_cut();
  return has_all;
}

void CommittedClient::ask_for_cut() {
  machine_.enter(0s, [this](Instant now) {
    const auto on_answer = [this](const Certified& cut) {
      last_error_ = cut.status();
      if (cut.ok()) on_cut(**cut);
    };
    machine_.engine().certify_cut(now + kCutPatience, on_answer, now);
  });
}

// No cut waits for a stream that is halted, finds no room, or has stood still for some leases.
bool CommittedClient::cannot_catch_up(MemberId origin) {
  return world_.trace.limit(
      world_.commits.is_beyond_bound() || stream_in(machine_.status().custody, origin).forked ||
          world_.oracle.record(home()).replicas_failing_until >= machine_.started_at() ||
          world_.timeline.now() - machine_.started_at() > 2 * machine_.engine().lease(),
      "a cut went back with a disk");
}

// A closed stream may end before an earlier cut, as CommitOracle::check_boundary judges. A cut then has just
// that end, or leaves out a stream that is erased. A node that has lost its disk may not know the stream.
bool CommittedClient::has_ended(MemberId origin, std::uint64_t before) {
  const ledger::Roster& roster = *machine_.engine().roster();
  const std::optional<ledger::StreamEnd> end = end_under(roster, origin);
  if (!end)
    return roster.find_present_or_former(origin) == nullptr && world_.oracle.record(home()).was_ever_harmed();
  const bool has_trimmed_it = stream_in(machine_.status().custody, origin).retained.begin >= end->tip.offset;
  return end->tip == cut_[origin] ||
         (cut_[origin].height == 0 && (end->trimmed || (end->tip.height < before && has_trimmed_it)));
}

void CommittedClient::on_cut(const quorum::Certificate& cut) {
  world_.commits.on_certificate(home(), cut);
  const Record& record = world_.oracle.record(home());
  // Damage shows only at the next start.
  const bool was_harmed = record.last_harm() >= std::exchange(cut_run_began_, machine_.started_at());
  for (const auto& [origin, before] : std::exchange(cut_, cut.tips())) {
    const bool is_left_out = record.halted_at_commits.contains(origin) && !cut.streams.contains(origin);
    const bool has_all = cut_[origin].height >= before.height ||
                         (was_harmed && cut_[origin].next_sequence == before.next_sequence);
    world_.trace.expect(has_all || (was_harmed && cannot_catch_up(origin)) || is_left_out ||
                            has_ended(origin, before.height) || record.has_lied,
                        "a cut never goes back", "that of {} had block {} of {}, and now has {}", home(),
                        before.height, origin, cut_[origin].height);
  }
}

void CommittedClient::ask_for_certificate() {
  const std::vector<Entry*>& chain = world_.chronicle.stream(home()).chain;
  if (chain.empty()) return;
  const Entry* entry = dice_.chance(0.5) ? chain.back() : dice_.pick(chain);
  if (entry->block.batches.empty()) return;
  const auto on_answer = [this, entry](const Certified& certificate) {
    if (!certificate.ok()) return;
    world_.commits.on_certificate(home(), **certificate);
    const Entry* tip = world_.chronicle.find_block((*certificate)->tips()[home()]);
    world_.trace.expect(tip != nullptr && tip->descends_from(*entry), "a certificate is true",
                        "block {} of {} does not lie under its certificate", entry->height(), home());
  };
  machine_.engine().certify(entry->block.receipt(0), machine_.now() + 10s, on_answer, machine_.now());
}

}  // namespace tallyrun::sim::fault
