#include "api/feed.h"

#include <asio/post.hpp>

#include "api/run_encoding.h"
#include "custody/interface/settings.h"
#include "rpc/convert.h"
#include "tallyrun/v1/delivery.pb.h"

namespace tallyrun::api {
namespace {

// Large enough to hide gRPC's cost for each message, and well under the 4 MiB that clients take by default.
constexpr std::size_t kResponseBytes = 1 << 20;
// Longer than a burst takes, and short enough for the page cache to have all that is unread.
constexpr Duration kBehindYetLive = 2s;
constexpr std::size_t kAheadMax = 16;  // a reader is woken when half of them have gone

// Reading ahead is a luxury, for which no other subscriber should have to wait.
bool can_afford_more(const Budget& outbox) {
  return outbox.outlasts(kResponseBytes + custody::Settings{}.block_bytes_max());
}

}  // namespace

void Feed::start(custody::Delivery& delivery, custody::Interest interest, const std::string& waiting) {
  v1::SubscribeResponse first;
  if (!waiting.empty()) first.mutable_waiting()->set_reason(waiting);
  *first.mutable_start() = rpc::to_message(interest.cursor);
  subscription_ = delivery.subscribe(std::move(interest), [handle = handle()] { handle.post(&Feed::wake); });
  write(serialize(first));
}

bool Feed::is_live() const { return behind_since_ > Instant::clock::now() - kBehindYetLive; }

void Feed::note(const Reading& reading) {
  has_backlog_ = reading.full;
  // Just after a start a node offers less than it has, so a reader that has got nothing yet may be far
  // behind.
  const bool is_untried = behind_since_ == kLongAgo && reading.content.ok() && reading.content->runs.empty();
  const bool is_behind =
      reading.full || is_untried || (reading.content.ok() && reading.content->awaits_backlog);
  behind_since_ = is_behind ? std::min(behind_since_, Instant::clock::now()) : kNever;
}

void Feed::wake() {
  woken_ = true;
  if (std::exchange(idle_, false)) read_after_linger();
}

void Feed::read_after_linger() {
  const Instant now = Instant::clock::now();
  now >= linger_until_ ? read() : handle().after(linger_until_ - now, &Feed::read);
}

Feed::Reading Feed::Reading::of(custody::Subscription& subscription, const Budget& outbox) {
  Reading reading{subscription.read(kResponseBytes)};
  if (!reading.content.ok()) return reading;
  std::size_t bytes = 0;
  for (const custody::Run& run : reading.content->runs) bytes += run.block->bytes.size();
  reading.full = bytes >= kResponseBytes;
  reading.charge = outbox.charge(bytes);
  return reading;
}

void Feed::read() {
  if (!call_->open()) return;
  if (!ahead_.empty()) {
    const Reading reading = std::move(ahead_.front());
    ahead_.pop_front();
    return send(reading);
  }
  idle_ = reading_ahead_;
  if (idle_) return;
  woken_ = false;
  const ReadingTurns turns = is_live() ? turns_ : turns_.among(replayers_);
  turns.run(
      *this, [subscription = subscription_, outbox = outbox_] { return Reading::of(*subscription, outbox); },
      [](Feed& feed, const Reading& reading) { feed.on_read(reading); });
}

void Feed::on_read(const Reading& reading) {
  if (woken_ && reading.content.ok() && reading.content->empty()) return read();
  note(reading);
  send(reading);
}

void Feed::read_ahead() {
  if (!has_backlog_ || reading_ahead_ || ahead_.size() > kAheadMax / 2 || !can_afford_more(outbox_)) return;
  reading_ahead_ = true;
  asio::thread_pool& pool = is_live() ? readers_ : replayers_;
  // Several in a row, since this thread hears of each only between two writes.
  asio::post(pool, [subscription = subscription_, outbox = outbox_, handle = handle(),
                    wanted = kAheadMax - ahead_.size()] {
    for (std::size_t left = wanted; left > 0;) {
      std::optional<Reading> reading;
      if (can_afford_more(outbox)) reading = Reading::of(*subscription, outbox);
      left = reading && reading->full ? left - 1 : 0;
      handle.post([reading = std::move(reading), left](Feed& feed) mutable {
        feed.on_read_ahead(std::move(reading), /*is_last=*/left == 0);
      });
    }
  });
}

void Feed::on_read_ahead(std::optional<Reading> reading, bool is_last) {
  reading_ahead_ = !is_last;
  if (!call_->open()) return;
  if (!reading) return wake();
  note(*reading);
  // An empty one is dropped, since the engine's call may have come and gone meanwhile.
  if (!reading->content.ok() || !reading->content->empty()) ahead_.push_back(*std::move(reading));
  read_ahead();
  wake();
}

void Feed::send(const Reading& reading) {
  if (!reading.content.ok()) return call_->finish(reading.content.status());
  idle_ = reading.content->empty();
  if (idle_) return;
  read_ahead();
  Encoded response = encode_subscribe_response(*reading.content);
  if (const std::size_t count = advice_.on_response(reading.full, Instant::clock::now()); count > 1) {
    v1::SubscribeResponse advice;
    advice.set_share_count(count);
    response.pieces.push_back(serialize(advice).pieces.front());
  }
  write(response);
}

void Feed::write(const Encoded& response) {
  const bool full = response.size() >= kResponseBytes / 2;
  linger_until_ = full ? kLongAgo : Instant::clock::now() + linger_;
  // Usually nothing has come meanwhile, and the thread need not wake to find that out.
  call_->write(response, [this] {
    idle_ = !has_backlog_ && !reading_ahead_ && ahead_.empty() && subscription_->try_sleep();
    if (!idle_) read_after_linger();
  });
}

}  // namespace tallyrun::api
