#include "clients/cpp/order_reader.h"

#include <thread>

namespace tallyrun::client {
namespace {

// It may pass, or may need an operator: the node does not know this user, or has enough readers.
bool may_last(std::string_view refusal) {
  return refusal.starts_with("without TLS") || refusal.starts_with("too many calls");
}

}  // namespace

OrderReader::~OrderReader() {
  if (context_) context_->TryCancel();
}

absl::StatusOr<v1::ReadOrderResponse> OrderReader::next() {
  const auto tell = [this](const std::string& reason) {
    if (std::exchange(waiting_, reason) != reason && on_wait_) on_wait_(reason);
  };
  for (v1::ReadOrderResponse response;;) {
    if (!reader_) {
      v1::ReadOrderRequest request;
      request.set_after(after_.cut);
      request.set_digest(after_.digest);
      finish_reconnecting(*node_.channel());
      context_ = std::make_unique<grpc::ClientContext>();
      reader_ = v1::Order::Stub{node_.channel()}.Read(context_.get(), request);
      runs_received_ = 0;
    }
    if (!reader_->Read(&response)) {
      absl::Status end = ending_of(std::exchange(reader_, nullptr)->Finish());
      if (!end.ok() && !is_passing(end)) return end;
      if (const std::string refusal{end.message()}; may_last(refusal)) tell(refusal);
      std::this_thread::sleep_for(50ms);
      continue;
    }
    tell(response.waiting().reason());
    // A new call begins at the beginning of the cut.
    const int repeated = std::min(runs_returned_ - runs_received_, response.runs_size());
    runs_received_ += response.runs_size();
    runs_returned_ = std::max(runs_returned_, runs_received_);
    response.mutable_runs()->DeleteSubrange(0, repeated);
    if (!response.digest().empty()) {
      after_ = {response.cut(), response.digest()};
      runs_returned_ = runs_received_ = 0;
    }
    if (!response.runs().empty() || !response.digest().empty()) return response;
  }
}

}  // namespace tallyrun::client
