#include "custody/keeping/keeper.h"

namespace tallyrun::custody {
namespace {

constexpr std::string_view kRecord = "custody";

}  // namespace

Keeper::Keeper(Context& context, OnStored on_stored) : context_{context}, on_stored_{std::move(on_stored)} {
  const absl::StatusOr<Bytes> record = context.archive.get(kRecord);
  const std::optional<Memory> memory = record.ok() ? parse_memory(*record) : std::nullopt;
  latest_ = memory.value_or(Memory{.recovering = true});
  stored_ = memory.value_or(Memory{});
  if (context.archive.extent(context.self).end.offset < latest_.log_end) {
    latest_.recovering = true;
    latest_.doubt_is_unproven = false;
  }
}

absl::Status Keeper::format(store::Archive& archive) {
  if (!archive.opening().origin.empty)
    return absl::FailedPreconditionError("the directory has been used before");
  return archive.put(kRecord, encode(Memory{}));
}

Memory& Keeper::change(Instant due) {
  due_ = std::min(due_, due);
  return latest_;
}

void Keeper::hurry(Instant now) {
  if (due_ != kNever) change(now);
}

void Keeper::distrust(Instant now) {
  Memory& memory = change(now);
  if (!memory.recovering && memory.replicas_in_doubt.empty()) memory.doubt_is_unproven = true;
  memory.recovering = true;
  for (PeerMemory& peer : memory.peers) peer.forgotten = true;
}

Duration Keeper::write_time(Instant now) const {
  return std::max(last_write_time_, now - writing_since_.value_or(now));
}

Instant Keeper::next_deadline() const { return writing_since_ ? kNever : std::max(due_, not_before_); }

void Keeper::poll(Instant now) {
  if (now < next_deadline()) return;
  writing_since_ = now;
  due_ = kNever;
  not_before_ = now + context_.periods.hurried();
  latest_.log_end = context_.archive.extent(context_.self).durable.offset;
  context_.run(
      Executor::kSync,
      [&archive = context_.archive, record = encode(latest_)] { return archive.put(kRecord, record); },
      [this, memory = latest_](const absl::Status& status, Instant then) mutable {
        on_written(std::move(memory), status, then);
      });
}

void Keeper::on_written(Memory memory, const absl::Status& status, Instant now) {
  last_write_time_ = now - *std::exchange(writing_since_, std::nullopt);
  const bool failed_before = std::exchange(failing_, !status.ok());
  if (status.ok()) return on_stored_(std::exchange(stored_, std::move(memory)));
  if (!failed_before)
    context_.alarm("disk", fmt::format("cannot store the node's state: {}", status.ToString()));
  due_ = not_before_ = now + context_.periods.background();
}

}  // namespace tallyrun::custody
