#include "api/respond.h"
#include "base/try.h"
#include "rpc/convert.h"
#include "tallyrun/v1/audit.pb.h"

namespace tallyrun::api {
namespace {

constexpr std::size_t kCallsMax = 16, kRequestBytesMax = 16 << 10, kResponseBytes = 1 << 20;

absl::StatusOr<Encoded> seek(custody::Delivery& delivery, const ledger::Roster& roster,
                             const v1::SeekRequest& request) {
  const ledger::WallTime time = ledger::wall_time(std::min<std::uint64_t>(request.time_ms(), INT64_MAX));
  ledger::Cursor cursor;
  for (const ledger::Member* member : roster.everybody()) {
    const auto& named = request.origins();
    if (!named.empty() && std::count(named.begin(), named.end(), index_of(member->id)) == 0) continue;
    const absl::StatusOr<std::optional<ledger::Position>> position = delivery.seek(member->id, time);
    TALLYRUN_TRY(position);
    if (*position) cursor.positions[member->id] = **position;
  }
  return serialize(rpc::to_message(cursor));
}

absl::StatusOr<Encoded> fetch_blocks(custody::Delivery& delivery, const v1::FetchBlocksRequest& request) {
  const absl::StatusOr<MemberId> origin = rpc::to_member(request.origin());
  TALLYRUN_TRY(origin);
  const auto start = request.or_oldest() ? custody::Start::kOldest : custody::Start::kBeginning;
  const auto fetched = delivery.fetch_blocks(*origin, request.offset(), start, kResponseBytes);
  TALLYRUN_TRY(fetched);
  v1::Blocks response;
  *response.mutable_begin() = rpc::to_message(fetched->begin);
  for (const Slice& block : fetched->blocks) response.add_blocks(block.data(), block.size());
  return serialize(response);
}

}  // namespace

void add_audit(Router& router, Backend& backend, const Budget& outbox) {
  const auto route = [&](const std::string& method) {
    return Route{.service = "tallyrun.v1.Audit",
                 .method = method,
                 .role = Role::kReader,
                 .threads = ThreadGroup::kDelivery,
                 .calls_max = kCallsMax,
                 .request_bytes_max = kRequestBytesMax,
                 .outbox = outbox};
  };
  router.add<v1::SeekRequest>(route("Seek"), [&](Call& call, const auto& request) {
    backend.ask([&backend, request, reply = Reply{call}](engine::Engine& engine, Instant) {
      reply_with(backend, reply, [&backend, request, roster = engine.roster()] {
        return seek(backend.delivery(), *roster, request);
      });
    });
  });
  router.add<v1::FetchBlocksRequest>(route("FetchBlocks"), [&](Call& call, const auto& request) {
    reply_with(backend, Reply{call},
               [&backend, request] { return fetch_blocks(backend.delivery(), request); });
  });
}

}  // namespace tallyrun::api
