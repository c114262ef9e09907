// Submission.SubmitStream, and what it shares with the single Submit.
#pragma once

#include "api/backend.h"
#include "api/budget.h"
#include "api/call.h"
#include "tallyrun/v1/submission.pb.h"

namespace tallyrun::api {

// Hands the request's batch to the engine, without copying its payload. `inbox` is charged until then.
void submit(Backend& backend, Budget& inbox, v1::SubmitRequest request, custody::OnOutcome on_outcome);

// Stands for `hold` while a receipt is written, but lets go of it if the client takes nothing for half a
// second.
custody::ForwardingHold with_patience(rpc::Loop& loop, custody::ForwardingHold hold);

v1::Refusal to_message(const custody::Refusal& refusal);

// It reads as fast as the engine takes, so that batches wait where their deadlines are kept and their
// demand is seen, and not in a socket.
class SubmitStream : public std::enable_shared_from_this<SubmitStream> {
 public:
  SubmitStream(Call& call, Backend& backend, Budget& inbox)
      : call_{call.shared_from_this()}, backend_{backend}, inbox_{inbox} {}

  void read();

 private:
  Handle<SubmitStream> handle() { return {call_->loop(), weak_from_this()}; }
  void on_request(std::optional<v1::SubmitRequest> request);
  void on_outcome(std::uint32_t producer, std::uint64_t producer_sequence, custody::Outcome outcome);
  void write();

  std::shared_ptr<Call> call_;
  Backend& backend_;
  Budget& inbox_;

  bool reading_ = false, writing_ = false, requests_ended_ = false;
  std::size_t unanswered_ = 0;
  v1::SubmitResponse unwritten_;
  std::vector<custody::ForwardingHold> holds_;  // of the unwritten receipts
};

}  // namespace tallyrun::api
