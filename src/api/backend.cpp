#include "api/backend.h"

#include "api/status_message.h"

namespace tallyrun::api {
namespace {

Duration patience_for(Duration asked) { return asked == 0s ? 2s : std::min<Duration>(asked, 60s); }

}  // namespace

Backend::Backend(Options options, engine::Engine& engine, custody::Workers& workers)
    : options_{std::move(options)}, engine_{engine}, workers_{workers} {
  latencies_.confirming = options_.http_listen.empty();
}

void Backend::submit(std::vector<SubmitRequest> requests, std::shared_ptr<const void> kept,
                     OnOutcomes on_outcomes) {
  const Instant read = Instant::clock::now();
  auto timed = std::make_shared<OnOutcomes>(
      [self = shared_from_this(), read, on_outcomes = std::move(on_outcomes)](SubmitAnswer answer) mutable {
        if (const auto* saved = std::get_if<custody::Saved>(&answer.outcome))
          self->time_saving(saved->receipt, read);
        on_outcomes(std::move(answer));
      });
  // `timed` keeps this alive.
  ask([this, requests = std::move(requests), read, kept = std::move(kept), timed = std::move(timed)](
          engine::Engine& engine, Instant now) mutable {
    for (auto& [batch, has_signature, admission_timeout, sender] : requests) {
      auto answer = [this, timed, asker = sender, number = ledger::number_of(batch)](
                        custody::Outcome outcome) { (*timed)(answer_to(asker, number, std::move(outcome))); };
      if (has_signature) {
        engine.submit(std::move(batch), read + patience_for(admission_timeout), std::move(answer), now);
      } else {
        answer(custody::Refusal{
            custody::Reason::kBadSignature});  // here, so that these come no faster than others
      }
    }
    kept.reset();
  });
}

SubmitAnswer Backend::answer_to(Sender sender, ledger::Number number, custody::Outcome outcome) {
  const auto* saved = std::get_if<custody::Saved>(&outcome);
  if (saved == nullptr || saved->repeat) return {number, std::move(outcome), senders_.find(number)};
  senders_.add(number, sender);
  return {number, std::move(outcome)};
}

void Backend::time_saving(const ledger::Receipt& receipt, Instant read) {
  const Instant now = Instant::clock::now();
  latencies_.save.add(now - read);
  if (!std::exchange(latencies_.confirming, true)) time_confirmation(receipt, now);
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
