#include "api/backend.h"

#include "api/status_message.h"

namespace tallyrun::api {

Backend::Backend(Options options, engine::Engine& engine, custody::Workers& workers)
    : options_{std::move(options)}, engine_{engine}, workers_{workers} {
  latencies_.confirming = options_.http_listen.empty();
}

void Backend::submit(ledger::Batch batch, Duration patience, std::shared_ptr<const void> kept,
                     custody::OnOutcome on_outcome) {
  const Instant read = Instant::clock::now();
  custody::OnOutcome timed = [self = shared_from_this(), read,
                              on_outcome = std::move(on_outcome)](custody::Outcome outcome) mutable {
    if (const auto* saved = std::get_if<custody::Saved>(&outcome)) {
      const Instant now = Instant::clock::now();
      self->latencies_.save.add(now - read);
      if (!std::exchange(self->latencies_.confirming, true)) self->time_confirmation(saved->receipt, now);
    }
    on_outcome(std::move(outcome));
  };
  ask([batch = std::move(batch), deadline = read + patience, kept = std::move(kept),
       timed = std::move(timed)](engine::Engine& engine, Instant now) mutable {
    engine.submit(std::move(batch), deadline, std::move(timed), now);
    kept.reset();
  });
}

void Backend::time_confirmation(const ledger::Receipt& receipt, Instant saved) {
  custody::OnDone on_done = [self = shared_from_this(), saved](const absl::Status& status) {
    // Running out of time counts too: a member that is away must show in the figures.
    if (status.ok() || absl::IsDeadlineExceeded(status)) {
      self->latencies_.confirm.add(Instant::clock::now() - saved);
    }
    self->latencies_.confirming = false;
  };
  ask([receipt, on_done = std::move(on_done)](engine::Engine& engine, Instant now) mutable {
    engine.await(receipt, custody::Level::kDeliveredToAll, now + 15s, std::move(on_done), now);
  });
}

v1::NodeStatus Backend::status(bool brief, Instant now) const {
  v1::NodeStatus message = to_message(engine_.status(now, brief), *engine_.roster(), options_.self, brief);
  if (options_.transport != nullptr) {
    add_counters(message, options_.transport->counters());
    if (!brief) add_paths(message, options_.transport->paths());
  }
  message.set_uptime_seconds(to_seconds(now - started_));
  *message.mutable_save_seconds() = latencies_.save.to_message();
  *message.mutable_confirm_seconds() = latencies_.confirm.to_message();
  return message;
}

}  // namespace tallyrun::api
