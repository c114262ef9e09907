#pragma once

#include <functional>

#include "engine/engine.h"
#include "tallyrun/v1/delivery.pb.h"

namespace tallyrun::api {

// A subscription on its way through the engine's thread, where it learns where to begin. "Oldest", "new" and
// a consumer's name all become positions, so that the subscriber can come back to exactly this start.
class Opening {
 public:
  using OnOpen = std::function<void(absl::StatusOr<custody::Interest>)>;

  static absl::StatusOr<Opening> of(const v1::SubscribeRequest& request, custody::Caller caller);
  // False if the node does not know yet where a stream begins: call again.
  [[nodiscard]] bool open(engine::Engine& engine, const OnOpen& on_open, Instant now);

 private:
  using Failure = engine::NewSearch::Failure;

  bool brings_every_position() const;
  bool find_places(const engine::Engine& engine, Instant now);
  std::optional<ledger::Position> find_new(const engine::Engine& engine, MemberId origin, Instant now);
  void begin(engine::Engine& engine, const OnOpen& on_open, Instant now);
  void create_consumer(engine::Engine& engine, const OnOpen& on_open, Instant now);
  absl::Status place_other_streams(const engine::Engine& engine, Instant now);
  absl::Status why_unplaced(const engine::Engine& engine, Instant now) const;
  void name_unread_streams(const engine::Engine& engine, Instant now);

  custody::Interest interest_;
  std::string consumer_;
  custody::Caller caller_;
  bool brings_cursor_ = false;
  v1::SubscribeRequest::Start start_{};
  ledger::Cursor places_;  // where `start_` lies in the streams that the request gives no position
  std::map<MemberId, engine::NewSearch> searches_;
  engine::NewReader reader_;
  std::optional<engine::Moment> made_;
  Failure failure_ = Failure::kNone;
  bool is_placed_ = false;
};

}  // namespace tallyrun::api
