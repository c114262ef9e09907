#include "api/respond.h"
#include "api/run_encoding.h"
#include "api/seeking.h"
#include "base/try.h"
#include "rpc/convert.h"
#include "rpc/trim_note.h"
#include "tallyrun/v1/audit.pb.h"

namespace tallyrun::api {
namespace {

constexpr std::size_t kCallsMax = 16, kRequestBytesMax = 16 << 10, kResponseBytes = 1 << 20;

struct Notary {
  MemberId self{};
  ledger::NetworkId network{};
  ledger::SigningKey key;

  v1::TrimNote note_trim(MemberId origin, const ledger::Tip& begin) const {
    v1::TrimNote note;
    note.set_member(index_of(self));
    note.set_origin(index_of(origin));
    note.set_height(begin.height);
    note.set_time_ms(std::chrono::system_clock::now().time_since_epoch() / 1ms);
    rpc::sign(note, network, key);
    return note;
  }
};

absl::StatusOr<Encoded> fetch_blocks(custody::Delivery& delivery, const Notary& notary, MemberId origin,
                                     const ledger::Seal& at_floor, const v1::FetchBlocksRequest& request) {
  const auto start = request.or_oldest() ? custody::Start::kOldest : custody::Start::kBeginning;
  const auto fetched = delivery.fetch_blocks(origin, request.offset(), start, kResponseBytes);
  TALLYRUN_TRY(fetched);
  v1::Blocks response;
  response.set_network(notary.network.data(), notary.network.size());
  *response.mutable_begin() = rpc::to_message(fetched->begin);
  if (fetched->begin.offset > request.offset()) {
    *response.mutable_trimmed() = notary.note_trim(origin, fetched->begin);
    if (at_floor.hash(notary.network) == fetched->begin.hash) {
      Bytes seal;
      Writer writer{seal};
      ledger::write_seal(writer, at_floor);
      response.set_seal_before(seal.data(), seal.size());
    }
  }
  return encode_with_blocks(response, v1::Blocks::kBlocksFieldNumber, fetched->blocks);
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
    backend.ask([&backend, request, reply = Reply{call}](engine::Engine& engine, Instant now) {
      const absl::StatusOr<Seeking> seeking = Seeking::of(request, engine, now);
      if (!seeking.ok()) return reply(seeking.status());
      reply_with(backend, reply, [&backend, seeking]() -> absl::StatusOr<Encoded> {
        const absl::StatusOr<ledger::Cursor> cursor = seeking->find(backend.delivery());
        TALLYRUN_TRY(cursor);
        return serialize(rpc::to_message(*cursor));
      });
    });
  });
  router.add<v1::FetchBlocksRequest>(route("FetchBlocks"), [&](Call& call, const auto& request) {
    backend.ask([&backend, request, self = backend.options().self, reply = Reply{call}](
                    engine::Engine& engine, Instant) {
      const absl::StatusOr<MemberId> origin = rpc::to_member(request.origin());
      if (!origin.ok()) return reply(origin.status());
      const Notary notary{self, engine.roster()->network, engine.member_key()};
      reply_with(backend, reply,
                 [&backend, notary, origin = *origin, at_floor = engine.seal_at_floor(*origin), request] {
                   return fetch_blocks(backend.delivery(), notary, origin, at_floor, request);
                 });
    });
  });
}

}  // namespace tallyrun::api
