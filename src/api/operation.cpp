#include "api/roster_size.h"
#include "api/services.h"
#include "ledger/roster_file.h"
#include "rpc/convert.h"
#include "tallyrun/v1/operation.pb.h"

namespace tallyrun::api {
namespace {

void declare_current(Backend& backend, Call& call) {
  backend.ask(
      [reply = Reply{call}](engine::Engine& engine, Instant now) { reply(engine.declare_current(now)); });
}

void offer_roster(Backend& backend, Call& call, std::string_view text,
                  const std::shared_ptr<const ledger::Roster>& present, const Budget::Charge& arrival) {
  if (const absl::Status size = check_roster_size(text, *present); !size.ok()) return call.finish(size);
  absl::StatusOr<ledger::Roster> parsed =
      ledger::parse_roster_toml(text, "roster", ledger::SignatureCheck::kRequire, present);
  if (!parsed.ok()) return call.finish(parsed.status());
  const auto roster = ledger::share(*std::move(parsed));
  if (const absl::Status fits = backend.options().check_room(*roster); !fits.ok()) return call.finish(fits);
  backend.ask([roster, arrival, reply = Reply{call}](engine::Engine& engine, Instant now) {
    v1::ApplyRosterResponse response;
    response.set_version(roster->version);
    const auto on_done = [reply, response](const absl::Status& status) {
      status.ok() ? reply(response) : reply(status);
    };
    engine.apply_roster(roster, on_done, now);
  });
}

// The text is read on the API's thread, but its history against the engine's. A long one keeps the next from
// arriving until the engine has it.
void apply_roster(Backend& backend, Call& call, const Request& request) {
  std::optional<v1::ApplyRosterRequest> message = call.parse<v1::ApplyRosterRequest>(request);
  if (!message) return;
  const auto text = std::make_shared<const std::string>(std::move(*message->mutable_roster_toml()));
  backend.ask(
      [&backend, text, arrival = request.charge, reply = Reply{call}](engine::Engine& engine, Instant) {
        reply.post([&backend, text, arrival, present = engine.roster()](Call& call) {
          offer_roster(backend, call, *text, present, arrival);
        });
      });
}

void get_roster(Backend& backend, Call& call) {
  backend.ask([reply = Reply{call}](engine::Engine& engine, Instant) {
    v1::GetRosterResponse response;
    response.set_roster_toml(ledger::to_toml(*engine.roster()));
    reply(response);
  });
}

void get_checkpoint(Backend& backend, Call& call, const v1::GetCheckpointRequest& request) {
  const absl::StatusOr<MemberId> origin = rpc::to_member(request.origin());
  if (!origin.ok()) return call.finish(origin.status());
  backend.ask(
      [origin = *origin, at_end = request.at_end(), reply = Reply{call}](engine::Engine& engine, Instant) {
        const absl::StatusOr<ledger::Checkpoint> checkpoint = engine.checkpoint(origin, at_end);
        if (!checkpoint.ok()) return reply(checkpoint.status());
        v1::GetCheckpointResponse response;
        response.set_checkpoint(std::string{as_text(encode(*checkpoint))});
        reply(response);
      });
}

void get_position(Backend& backend, Call& call, const v1::GetPositionRequest& request) {
  const absl::StatusOr<MemberId> origin = rpc::to_member(request.origin());
  if (!origin.ok()) return call.finish(origin.status());
  const absl::StatusOr<ledger::Position> position =
      backend.delivery().position_before(*origin, std::max(request.next_sequence(), ledger::kFirstSequence));
  if (!position.ok()) return call.finish(position.status());
  Reply{call}(rpc::to_message(ledger::Cursor{{{*origin, *position}}}).positions(0));
}

v1::CompareCopiesResponse to_message(const custody::Copies& copies) {
  v1::CompareCopiesResponse response;
  *response.mutable_tip() = rpc::to_message(copies.tip);
  for (const MemberId member : copies.ahead) response.add_ahead(index_of(member));
  for (const MemberId member : copies.astray) response.add_astray(index_of(member));
  for (const MemberId member : copies.silent) response.add_silent(index_of(member));
  for (const MemberId member : copies.behind) response.add_behind(index_of(member));
  return response;
}

void compare_copies(Backend& backend, Call& call, const v1::CompareCopiesRequest& request) {
  const absl::StatusOr<MemberId> origin = rpc::to_member(request.origin());
  if (!origin.ok()) return call.finish(origin.status());
  backend.ask([origin = *origin, reply = Reply{call}](engine::Engine& engine, Instant now) {
    const auto on_copies = [reply](const absl::StatusOr<custody::Copies>& copies) {
      copies.ok() ? reply(to_message(*copies)) : reply(copies.status());
    };
    engine.compare_copies(origin, on_copies, now);
  });
}

}  // namespace

void add_operation(Router& router, Backend& backend) {
  const std::string service = "tallyrun.v1.Operation";
  router.add<v1::DeclareCurrentRequest>({service, "DeclareCurrent", Role::kOperator, ThreadGroup::kCalls, 4},
                                        [&](Call& call, const auto&) { declare_current(backend, call); });
  router.add({service, "ApplyRoster", Role::kOperator, ThreadGroup::kCalls, 4, 4 << 20}, [&](Call& call) {
    call.read_single([&](const Request& request) { apply_roster(backend, call, request); });
  });
  router.add<v1::GetRosterRequest>({service, "GetRoster", Role::kOperator, ThreadGroup::kCalls, 4},
                                   [&](Call& call, const auto&) { get_roster(backend, call); });
  router.add<v1::GetCheckpointRequest>(
      {service, "GetCheckpoint", Role::kOperator, ThreadGroup::kCalls, 4},
      [&](Call& call, const auto& request) { get_checkpoint(backend, call, request); });
  router.add<v1::GetPositionRequest>(
      {service, "GetPosition", Role::kOperator, ThreadGroup::kDelivery, 4},
      [&](Call& call, const auto& request) { get_position(backend, call, request); });
  router.add<v1::CompareCopiesRequest>(
      {service, "CompareCopies", Role::kOperator, ThreadGroup::kCalls, 4},
      [&](Call& call, const auto& request) { compare_copies(backend, call, request); });
}

}  // namespace tallyrun::api
