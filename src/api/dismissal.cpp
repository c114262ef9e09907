#include "api/dismissal.h"

namespace tallyrun::api {
namespace {

// About a lease, which a takeover takes anyway.
constexpr Duration kBetweenLooks = 5s;

constexpr auto kHasEnded = [](const auto& watched) { return watched.first.expired(); };

void dismiss(Call& call) {
  call.retire_connection();
  call.finish(absl::UnavailableError(std::string{custody::describe(custody::Reason::kStandby)}));
}

}  // namespace

void Dismissal::on_call(Call& call) {
  // Operators and monitors mean this very node.
  if (call.route().role != Role::kSubmitter && call.route().role != Role::kReader) return;
  const std::lock_guard lock{mutex_};
  if (!std::exchange(is_look_due_, true)) look_later(call.loop());
  if (stood_by_ && Instant::clock::now() > call.caller().connected_at + kBetweenLooks)
    call.retire_connection();
}

void Dismissal::watch(Call& call) {
  const std::lock_guard lock{mutex_};
  if (!std::exchange(is_look_due_, true)) look_later(call.loop());
  std::erase_if(calls_, kHasEnded);
  calls_.emplace_back(call.weak_from_this(), Reply{call}.without_slot());
}

void Dismissal::look_later(const std::shared_ptr<Loop>& loop) {
  Handle{loop, weak_from_this()}.after(kBetweenLooks, [own = std::weak_ptr{loop}](Dismissal& self) {
    if (const std::shared_ptr<Loop> alive = own.lock()) self.look(alive);
  });
}

void Dismissal::look(const std::shared_ptr<Loop>& loop) {
  backend_.ask([self = shared_from_this(), loop](engine::Engine& engine, Instant now) {
    if (!self->dismiss_if(stands_by(engine.state(now)))) return;
    Handle{loop, self->weak_from_this()}.post([own = std::weak_ptr{loop}](Dismissal& it) {
      if (const std::shared_ptr<Loop> alive = own.lock()) it.look_later(alive);
    });
  });
}

bool Dismissal::dismiss_if(bool stands_by) {
  const std::lock_guard lock{mutex_};
  std::erase_if(calls_, kHasEnded);
  stood_by_ = stands_by;
  if (stands_by) {
    for (const auto& [call, reply] : std::exchange(calls_, {})) reply.post(dismiss);
  }
  is_look_due_ = !calls_.empty();
  return is_look_due_;
}

}  // namespace tallyrun::api
