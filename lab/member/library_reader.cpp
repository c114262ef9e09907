#include "lab/member/library_reader.h"

namespace tallyrun::lab::member {
namespace {

v1::SubscribeRequest request_for(const Subscriber& subscriber, Partition partition,
                                 const std::string& consumer) {
  v1::SubscribeRequest request;
  request.set_linger_ms(2);
  request.set_consumer(consumer);
  if (subscriber.mode() == ReadMode::kTentative) request.set_mode(v1::SubscribeRequest::MODE_TENTATIVE);
  for (std::size_t origin = partition.first; partition.count > 1 && origin < subscriber.origins();
       origin += partition.count)
    request.add_origins(origin);
  return request;
}

}  // namespace

LibraryReader::LibraryReader(const client::Node& node, Subscriber& subscriber, Clock clock,
                             CommitSchedule schedule, Partition partition)
    : node_{node},
      subscriber_{subscriber},
      clock_{clock},
      consumer_{subscriber.mode() == ReadMode::kTentative ? "" : "lab-" + std::to_string(partition.first)},
      stream_{node, request_for(subscriber, partition, consumer_)},
      reading_{[this] { read(); }},
      committing_{
          [this, schedule](const std::stop_token& stop) { commit_now_and_then(stop, schedule.period); }} {}

void LibraryReader::read() {
  pthread_setname_np(pthread_self(), "ledger");
  absl::StatusOr<v1::SubscribeResponse> response;
  while ((response = stream_.next()).ok()) {
    const Moment now = clock_.now();
    for (const v1::Run& run : response->runs()) take(run, now);
    const std::lock_guard lock{mutex_};
    cursor_ = stream_.cursor();
  }
  if (!absl::IsCancelled(response.status()))
    subscriber_.complain(clock_.now(), "the subscription ended: " + response.status().ToString());
}

void LibraryReader::take(const v1::Run& run, Moment now) {
  for (std::uint64_t sequence = run.first_sequence(); const v1::Batch& batch : run.batches()) {
    subscriber_.delivered({.origin = run.origin(),
                           .sequence = sequence++,
                           .serial = batch.producer() == 0 ? batch.producer_sequence() - 1 : UINT64_MAX,
                           .payload = as_bytes(batch.payload()),
                           .signature = as_bytes(batch.signature())},
                          {now, now});
  }
}

// A commit that fails is made up by the next.
void LibraryReader::commit_now_and_then(const std::stop_token& stop, Duration period) {
  std::condition_variable_any rest;
  while (!consumer_.empty()) {
    std::unique_lock lock{mutex_};
    if (rest.wait_for(lock, stop, period, [&] { return stop.stop_requested(); })) return;
    const ledger::Cursor cursor = cursor_;
    lock.unlock();
    if (!cursor.positions.empty()) node_.commit(consumer_, cursor).IgnoreError();
  }
}

}  // namespace tallyrun::lab::member
