#include "custody/keeping/keeper.h"

namespace tallyrun::custody {
namespace {

constexpr std::size_t kPositionBytesMin = 40, kPositionBytesMax = 56;

// On a disk that has filled up, the record must still take what another member's recovery adds to it, or a
// vote on a roster.
std::size_t room_for(std::size_t record_bytes) {
  constexpr std::size_t kStep = 8192;
  return (record_bytes / kStep + 2) * kStep;
}

// Until each consumer, and one more, has a position of full length in every stream.
std::size_t growth_of(const ConsumerMemory& consumers, std::size_t streams) {
  std::size_t bytes = (consumers.named.size() + 1) * streams * kPositionBytesMax;
  for (const auto& [name, consumer] : consumers.named) {
    for (const auto& [origin, position] : consumer.cursor.positions)
      bytes -= position.has_hash() && index_of(origin) < streams ? kPositionBytesMin : 0;
  }
  return bytes;
}

}  // namespace

Keeper::Keeper(const Context& context, Outbox& outbox, std::function<void()> on_stored)
    : context_{context}, outbox_{outbox}, on_stored_{std::move(on_stored)} {
  const absl::StatusOr<Bytes> record = context.archive.get(kRecord);
  const std::optional<Memory> memory = record.ok() ? parse_record<Memory>(*record) : std::nullopt;
  latest_ = stored_ = memory.value_or(Memory{});
  latest_.own.recovering |= !memory || context.archive.extent(context.self).end.offset < latest_.log_end;
}

absl::Status Keeper::format(store::Archive& archive) {
  if (!archive.opening().origin.empty)
    return absl::FailedPreconditionError("the directory has been used before");
  return archive.put(kRecord, encode_record(Memory{}));
}

// Each write sets room aside for one more, unless the disk refuses. Others that come before the next write
// need free room, in both copies of the record.
bool Keeper::has_room_for_consumer() const {
  const std::size_t consumers = latest_.consumers.named.size();
  return !cramped_ && (consumers <= stored_.consumers.named.size() ||
                       context_.archive.usage(store::Store::kOrigin).room_bytes >=
                           2 * room_for((consumers + 1) * context_.id_limit * kPositionBytesMax));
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
  ++latest_.writes;
  const auto memory = std::make_shared<Memory>(latest_);
  context_.run(
      Executor::kSync,
      [&archive = context_.archive, memory, growth = growth_of(latest_.consumers, context_.id_limit)] {
        const Bytes record = encode_record(*memory);
        const absl::Status status = archive.put(kRecord, record);
        const absl::Status room =
            status.ok() ? archive.reserve(kRecord, room_for(record.size() + growth), store::Store::kOrigin)
                        : status;
        return std::pair{status, absl::IsResourceExhausted(room)};
      },
      [this, memory](const std::pair<absl::Status, bool>& written, Instant then) {
        cramped_ = written.second;
        on_written(std::move(*memory), written.first, then);
      });
}

void Keeper::on_written(Memory memory, const absl::Status& status, Instant now) {
  last_write_time_ = now - *std::exchange(writing_since_, std::nullopt);
  const bool failed_before = std::exchange(failing_, !status.ok());
  if (status.ok()) {
    stored_ = std::move(memory);
    return on_stored_();
  }
  if (!failed_before)
    outbox_.alarm("disk", fmt::format("cannot store the node's state: {}", status.ToString()));
  due_ = not_before_ = now + context_.periods.background();
}

}  // namespace tallyrun::custody
