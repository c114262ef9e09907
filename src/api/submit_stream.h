// Submission.SubmitStream, and what it shares with the single Submit.
#pragma once

#include "api/backend.h"
#include "api/serving/call.h"
#include "api/submit_request.h"
#include "tallyrun/v1/submission.pb.h"

namespace tallyrun::api {

// Hands the requests' batches to the engine. Until that has taken them, `inbox` is charged and the last one's
// `arrival` is kept: for as long as its payload lives, if that is large.
void submit(Backend& backend, const Budget& inbox, std::vector<SubmitRequest> requests,
            Budget::Charge arrival, Backend::OnOutcomes on_outcomes);

// Stands for `hold` while a receipt is written, but lets go of it if the client takes nothing for half a
// second.
custody::ForwardingHold with_patience(Loop& loop, custody::ForwardingHold hold);

v1::Refusal to_message(const custody::Refusal& refusal);

// It reads as fast as the engine takes, so that batches wait where their deadlines are kept and their
// demand is seen, and not in a socket.
class SubmitStream : public std::enable_shared_from_this<SubmitStream> {
 public:
  struct Budgets {
    Budget inbox;
    Budget wide_windows;
  };

  SubmitStream(Call& call, Backend& backend, Budgets budgets);

  void read();

 private:
  class Answerer;

  Handle<SubmitStream> handle() { return {call_->loop(), weak_from_this()}; }
  void widen_window_after(std::size_t bytes);
  void on_request(std::optional<Request> request);
  void hand_over(Budget::Charge arrival);
  void on_outcome(SubmitAnswer answer);
  void write();

  std::shared_ptr<Call> call_;
  Backend& backend_;
  const Budgets budgets_;
  std::size_t window_bytes_;
  Budget::Charge wide_window_;
  std::size_t recent_bytes_ = 0;
  Instant recent_since_ = Instant::clock::now();

  bool reading_ = false, writing_ = false, requests_ended_ = false;
  std::size_t unanswered_ = 0;
  // Read in this round of the loop, and not handed over yet.
  std::vector<SubmitRequest> gathered_;
  std::size_t gathered_bytes_ = 0;

  // The next response.
  struct Unwritten {
    std::string bytes;
    std::size_t outcomes = 0;
    Budget::Charge charge;
    std::vector<custody::ForwardingHold> holds;
    std::weak_ptr<const void> hold_last;
  } unwritten_;
};

}  // namespace tallyrun::api
