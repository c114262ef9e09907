// The way from the API's threads to the engine's.
#pragma once

#include <asio/thread_pool.hpp>

#include "api/latencies.h"
#include "api/server.h"
#include "api/serving/loop.h"
#include "api/submit_request.h"
#include "tallyrun/v1/monitoring.pb.h"

namespace tallyrun::api {

struct SubmitAnswer {
  ledger::Number number;
  custody::Outcome outcome;
  std::optional<Sender> saved_by;  // if an earlier attempt has saved that number
};

// What the engine's thread is asked to do shares in the backend, since it may run after the server is gone.
class Backend : public std::enable_shared_from_this<Backend> {
 public:
  Backend(Options options, engine::Engine& engine, custody::Workers& workers);

  const Options& options() const { return options_; }
  custody::Delivery& delivery() const { return engine_.delivery(); }

  // Only for its calls that any thread may make.
  engine::Engine& engine() const { return engine_; }

  // Serves all calls but those of readers.
  const std::shared_ptr<Loop>& calls_loop() const { return calls_loop_; }
  // Threads that read from the stores.
  asio::thread_pool& readers() { return *readers_; }
  // Others for the subscribers that are far behind, so that no live one waits for their reads.
  asio::thread_pool& replayers() { return *replayers_; }
  // Before the engine goes.
  void stop_readers() {
    readers_.reset();
    replayers_.reset();
  }

  // Runs `work(engine, now)` on the engine's thread.
  template <typename Work>
  void ask(Work work) {
    workers_.post([self = shared_from_this(), work = std::move(work)](Instant now) mutable {
      work(self->engine_, now);
    });
  }

  // Takes many at once, since crossing to the engine's thread costs more than a small batch. The callback
  // runs there, once for each. `kept` is dropped when the engine has taken them.
  using OnOutcomes = absl::AnyInvocable<void(SubmitAnswer)>;
  void submit(std::vector<SubmitRequest> requests, std::shared_ptr<const void> kept, OnOutcomes on_outcomes);
  // On the engine's thread.
  v1::NodeStatus status(bool brief, Instant now) const;

 private:
  SubmitAnswer answer_to(Sender sender, ledger::Number number, custody::Outcome outcome);
  void time_saving(const ledger::Receipt& receipt, Instant read);
  void time_confirmation(const ledger::Receipt& receipt, Instant saved);

  const Options options_;
  const Instant started_ = Instant::clock::now();
  engine::Engine& engine_;
  custody::Workers& workers_;
  const std::shared_ptr<Loop> calls_loop_ = std::make_shared<Loop>("rpc");
  std::optional<asio::thread_pool> readers_{std::in_place, options_.delivery_threads};
  std::optional<asio::thread_pool> replayers_{std::in_place, options_.delivery_threads};
  Latencies latencies_;  // of the engine's thread
  Senders senders_;      // likewise
};

}  // namespace tallyrun::api
