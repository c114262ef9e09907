#include "sim/fault/oracle/rescues.h"

#include "ledger/saved_numbers.h"
#include "sim/fault/oracle/progress.h"

namespace tallyrun::sim::fault {

void RescueOracle::on_dropped(MemberId holder, const Entry& orphan) {
  drops_.push_back({holder, &orphan, world_.timeline.now()});
}

void RescueOracle::on_conflict(const Entry& rival) {
  const MemberId origin = rival.origin();
  world_.trace.expect(world_.commits.may_be_committed(rival) || world_.oracle.record(origin).has_lied ||
                          world_.commits.is_beyond_bound(),
                      "a conflict is final", "{} tells of a conflict with its block {}, which no quorum has",
                      origin, rival.height());
}

std::string RescueOracle::lack_of_rescues() {
  for (; !drops_.empty(); drops_.pop_back()) {
    const Drop& drop = drops_.back();
    if (!is_due(drop)) continue;
    const Entry& orphan = *drop.orphan;
    bool is_whole = true;
    for (Submission* submission : orphan.submissions) {
      const ledger::Batch& batch = submission->hashed.batch;
      const Entry* saved =
          world_.chronicle.stream(orphan.origin()).block_of(batch.producer, batch.producer_sequence);
      if (saved != nullptr && std::ranges::count(saved->submissions, submission) > 0) continue;
      is_whole = false;
      if (has_cause(orphan, batch) && is_set_aside(drop)) continue;
      return fmt::format("number {} of {} is not saved again, though {} has held it in block {}",
                         batch.producer_sequence, orphan.origin(), drop.holder, orphan.height());
    }
    if (!orphan.submissions.empty())
      world_.trace.count(is_whole ? "repair: an orphan saved again" : "repair: an orphan set aside");
  }
  return {};
}

bool RescueOracle::is_due(const Drop& drop) {
  const MemberId origin = drop.orphan->origin();
  const std::vector<MemberId> running = world_.running();
  const Record& holder = world_.oracle.record(drop.holder);
  return std::ranges::count(running, drop.holder) > 0 && holder.replicas_harmed_at < drop.at &&
         std::ranges::count(running, origin) > 0 && !world_.oracle.record(origin).hostile &&
         world_.oracle.record(origin).state == custody::State::kServing &&
         !world_.chronicle.stream(origin).may_fork() && !world_.commits.is_beyond_bound() &&
         world_.commits.has_working_quorum(origin);
}

bool RescueOracle::is_set_aside(const Drop& drop) {
  store::MemoryFileSystem& files = world_.machine(drop.holder).replicas().files();
  const auto has_it = [&](const store::MemoryFileSystem::Listing& listed) {
    if (!listed.path.ends_with(".set-aside")) return false;
    Bytes bytes(listed.size);
    const auto file = files.open(listed.path, store::Access::kRead);
    return file.ok() && (*file)->read(0, bytes).ok() &&
           as_text(bytes).find(as_text(drop.orphan->block.bytes.view())) != std::string_view::npos;
  };
  return std::ranges::any_of(files.files(), has_it);
}

bool RescueOracle::has_cause(const Entry& orphan, const ledger::Batch& batch) {
  const MemberId origin = orphan.origin();
  const Stream& stream = world_.chronicle.stream(origin);
  const auto is_too_old = [&](const ledger::Roster* roster) {
    return world_.timeline.now() - orphan.sealed_at > roster->retention;
  };
  return stream.block_of(batch.producer, batch.producer_sequence) != nullptr ||
         std::ranges::any_of(world_.registry.issued(), is_too_old) ||
         world_.oracle.record(origin).was_leaving ||
         (batch.producer == Registry::kSecondProducer && world_.registry.revocation_of(origin)) ||
         stream.may_have_forgotten_numbers();
}

}  // namespace tallyrun::sim::fault
