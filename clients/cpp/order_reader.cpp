#include "clients/cpp/order_reader.h"

#include <fmt/format.h>

#include <thread>

#include "base/try.h"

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
    TALLYRUN_TRY(skip_returned(response));
    if (!response.digest().empty()) {
      after_ = {response.cut(), response.digest()};
      returned_.clear();
      runs_received_ = 0;
    }
    if (!response.runs().empty() || !response.digest().empty()) return response;
  }
}

// A new call begins at the beginning of the cut, and may have reached a node that has another of that number.
absl::Status OrderReader::skip_returned(v1::ReadOrderResponse& response) {
  int repeated = 0;
  for (; repeated < response.runs_size() && runs_received_ < returned_.size(); ++repeated, ++runs_received_) {
    if (response.runs(repeated).hash() != returned_[runs_received_]) break;
  }
  const bool goes_on = repeated < response.runs_size() || !response.digest().empty();
  if (goes_on && runs_received_ < returned_.size()) {
    context_->TryCancel();
    reader_.reset();
    return absl::FailedPreconditionError(
        fmt::format("the part of cut {} that was read comes from another history", response.cut()));
  }
  response.mutable_runs()->DeleteSubrange(0, repeated);
  for (const v1::Run& run : response.runs()) returned_.push_back(run.hash());
  runs_received_ += static_cast<std::size_t>(response.runs_size());
  return absl::OkStatus();
}

}  // namespace tallyrun::client
