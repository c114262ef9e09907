#include "clients/cpp/record_producer.h"

#include <iostream>

#include "absl/strings/str_cat.h"
#include "base/try.h"

namespace tallyrun::client {
namespace {

constexpr absl::string_view kEnvelopeInDoubt = "tallyrun/envelope-in-doubt";
// What a record takes of the buffer besides its bytes, so that empty ones are bounded too.
constexpr std::size_t kRecordOverhead = 64;

}  // namespace

std::optional<std::string> envelope_in_doubt(const absl::Status& answer) {
  const auto envelope = answer.GetPayload(kEnvelopeInDoubt);
  return envelope ? std::optional{std::string{*envelope}} : std::nullopt;
}

RecordProducer::RecordProducer(Producer& producer, RecordOptions options)
    : producer_{producer}, options_{options} {}

RecordProducer::~RecordProducer() {
  std::unique_lock lock{mutex_};
  closing_ = true;
  end_linger();
  answered_.wait(lock, [&] { return unanswered_.empty(); });
  lock.unlock();
  thread_.join();
  if (untold_ > 0)
    std::cerr << "tallyrun: " << untold_ << " records got no receipt: " << failure_.message() << '\n';
}

void RecordProducer::send(std::string_view record, Done done) {
  if (record.size() > kRecordBytesMax) {
    return answer({.callbacks = {std::move(done)}}, absl::InvalidArgumentError(absl::StrCat(
                                                        "a record has at most ", kRecordBytesMax, " bytes")));
  }
  const std::size_t bytes = record.size() + kRecordOverhead;
  std::unique_lock lock{mutex_};
  while (unanswered_bytes_ > 0 && unanswered_bytes_ + bytes > options_.buffer_bytes) {
    if (unanswered_.size() == 1) end_linger();  // nothing else would make room
    answered_.wait(lock);
  }
  if (unsent_.empty() || !unsent_.back().envelope.has_room(record, options_.batch_bytes)) {
    end_linger();
    // The bound keeps the sum from overflowing.
    unsent_.push_back({++id_last_, Instant::clock::now() + std::min<Duration>(options_.linger, 24h * 365)});
    unanswered_.insert(id_last_);
  }
  Batch& batch = unsent_.back();
  batch.envelope.add(record);
  batch.callbacks.push_back(std::move(done));
  batch.bytes += bytes;
  unanswered_bytes_ += bytes;
}

absl::Status RecordProducer::flush() {
  std::unique_lock lock{mutex_};
  end_linger();
  answered_.wait(lock, [&, last = id_last_] { return unanswered_.empty() || *unanswered_.begin() > last; });
  untold_ = 0;
  return failure_;
}

absl::Status RecordProducer::await(v1::Level level) {
  TALLYRUN_TRY(flush());
  return producer_.await(level);
}

void RecordProducer::end_linger() {
  if (!unsent_.empty()) unsent_.back().due = kLongAgo;
  due_.notify_one();
}

void RecordProducer::keep_submitting() {
  std::unique_lock lock{mutex_};
  while (!closing_ || !unsent_.empty()) {
    if (unsent_.empty()) {
      due_.wait(lock);
    } else if (const Instant due = unsent_.front().due; Instant::clock::now() < due) {
      due_.wait_until(lock, due);
    } else {
      Batch batch = std::move(unsent_.front());
      unsent_.pop_front();
      lock.unlock();
      submit(std::move(batch));
      lock.lock();
    }
  }
}

void RecordProducer::submit(Batch batch) {
  std::string envelope = std::exchange(batch.envelope, {}).pack(options_.compression);
  auto done = [this, envelope, batch = std::move(batch)](const absl::StatusOr<ledger::Receipt>& receipt) {
    if (!absl::IsUnknown(receipt.status())) return answer(batch, receipt);
    absl::Status unknown = receipt.status();
    unknown.SetPayload(kEnvelopeInDoubt, absl::Cord{envelope});
    answer(batch, unknown);
  };
  producer_.submit(std::move(envelope), std::move(done));
}

void RecordProducer::answer(const Batch& batch, const absl::StatusOr<ledger::Receipt>& receipt) {
  for (std::uint32_t index = 0; index < batch.callbacks.size(); ++index) {
    if (const Done& done = batch.callbacks[index])
      receipt.ok() ? done(RecordReceipt{*receipt, index}) : done(receipt.status());
  }
  const std::lock_guard lock{mutex_};
  if (!receipt.ok()) {
    untold_ += std::ranges::count_if(batch.callbacks, std::logical_not{});
    if (!absl::IsUnknown(failure_)) failure_ = receipt.status();
  }
  unanswered_.erase(batch.id);
  unanswered_bytes_ -= batch.bytes;
  answered_.notify_all();
}

}  // namespace tallyrun::client
