#include "clients/cpp/record_reader.h"

#include "base/try.h"
#include "rpc/convert.h"

namespace tallyrun::client {

RecordReader::RecordReader(Subscriber& subscriber, OnUnreadable on_unreadable,
                           std::map<MemberId, HalfRead> half_read)
    : subscriber_{subscriber}, on_unreadable_{std::move(on_unreadable)}, half_read_{std::move(half_read)} {
  TALLYRUN_CHECK(on_unreadable_ != nullptr);
}

absl::StatusOr<Record> RecordReader::next() {
  while (records_.empty()) TALLYRUN_TRY(open_next_batch());
  Record record = next_;
  record.payload = std::move(records_[next_.index++]);
  half_read_[next_.origin] = {next_.sequence, next_.index, after_.hash};
  if (next_.index == records_.size()) close_batch();
  return record;
}

absl::Status RecordReader::open_next_batch() {
  while (run_ == response_.runs_size()) {
    absl::StatusOr<v1::SubscribeResponse> response = subscriber_.next();
    TALLYRUN_TRY(response);
    if (cursor_.positions.empty()) cursor_ = subscriber_.start();
    response_ = *std::move(response);
    run_ = 0;
  }
  const v1::Run& run = response_.runs(run_);
  if (run.batches().empty()) return absl::InternalError("the node sent a run without batches");
  const v1::Batch& batch = run.batches(batch_);
  next_ = {member_at(run.origin()), run.first_sequence() + batch_, 0, ledger::ProducerId{batch.producer()}};
  after_ = rpc::position_after(run, batch_ + 1);
  const auto begun = half_read_.find(next_.origin);
  if (begun != half_read_.end() && begun->second.sequence == next_.sequence) {
    if (!ledger::Position{after_.next, begun->second.hash}.may_be_after(after_.hash))
      return absl::FailedPreconditionError("the half-read batch " + std::to_string(next_.sequence) +
                                           " has been replaced");
    next_.index = begun->second.count;
  }

  absl::StatusOr<std::vector<Slice>> records = unpack_records(batch.payload());
  if (records.ok()) {
    records_ = *std::move(records);
  } else {
    Record whole = next_;
    whole.payload = Slice::adopt(batch.payload());
    on_unreadable_(whole, records.status());
  }
  if (next_.index >= records_.size()) close_batch();
  return absl::OkStatus();
}

void RecordReader::close_batch() {
  const v1::Run& run = response_.runs(run_);
  cursor_.positions[next_.origin] = after_;
  half_read_.erase(next_.origin);
  records_.clear();
  if (++batch_ < run.batches_size()) return;
  ++run_;
  batch_ = 0;
}

}  // namespace tallyrun::client
