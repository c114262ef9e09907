#include "clients/cpp/shares.h"

#include "clients/cpp/signals.h"

namespace tallyrun::client {
namespace {

constexpr std::size_t kUnreadMax = 2;  // responses of one call

}  // namespace

Shares::Shares(const Node& node, v1::SubscribeRequest request, std::size_t count) : calls_(count) {
  request.set_share_count(count);
  for (std::size_t share = 0; share < count; ++share) {
    request.set_share(share);
    Call& call = calls_[share];
    call.thread = std::thread{
        [this, &call, channel = node.another_channel(), request] { read(call, channel, request); }};
  }
}

Shares::~Shares() {
  cancel();
  for (Call& call : calls_) call.thread.join();
}

std::optional<v1::SubscribeResponse> Shares::next() {
  std::unique_lock lock{mutex_};
  has_news_.wait(lock, [this] { return is_over_ || !responses_.empty(); });
  if (is_over_) return std::nullopt;
  auto [call, response] = std::move(responses_.front());
  responses_.pop_front();
  --call->unread;
  lock.unlock();
  call->has_room.notify_one();
  return std::move(response);
}

void Shares::cancel() {
  {
    const std::lock_guard lock{mutex_};
    is_over_ = true;
  }
  has_news_.notify_all();
  for (Call& call : calls_) {
    call.context.TryCancel();
    call.has_room.notify_all();
  }
}

void Shares::read(Call& call, const std::shared_ptr<grpc::Channel>& channel,
                  const v1::SubscribeRequest& request) {
  block_signals();
  const auto reader = v1::Delivery::Stub{channel}.Subscribe(&call.context, request);
  for (v1::SubscribeResponse response; reader->Read(&response);) {
    // Each call begins with the cursor, which others may have passed by now. All tell of the same waits.
    if (response.has_start()) response.mutable_waiting();
    if (request.share() > 0) response.clear_waiting();
    response.clear_start();
    hand_over(call, std::exchange(response, {}));
  }
  cancel();
  static_cast<void>(reader->Finish());  // a single call will hear the same, if it matters
}

void Shares::hand_over(Call& call, v1::SubscribeResponse response) {
  std::unique_lock lock{mutex_};
  call.has_room.wait(lock, [&] { return is_over_ || call.unread < kUnreadMax; });
  if (is_over_) return;
  ++call.unread;
  responses_.emplace_back(&call, std::move(response));
  lock.unlock();
  has_news_.notify_one();
}

}  // namespace tallyrun::client
