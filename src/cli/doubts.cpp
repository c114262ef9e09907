#include "cli/doubts.h"

#include "ledger/checkpoint.h"

namespace tallyrun::cli {

void Doubts::add(const ledger::Batch& batch, ledger::Sequence old_sequence) {
  doubts_[ledger::number_of(batch)] = {old_sequence, ledger::sha256(batch.payload.view())};
}

std::size_t Doubts::clear_if_in_stream(const store::StoredBlock& block) {
  origin_ = block.header.origin;
  return !doubts_.empty() && is_in_stream(block) ? std::exchange(doubts_, {}).size() : 0;
}

bool Doubts::is_in_stream(const store::StoredBlock& block) {
  if (block.hash == ledger::Digest{}) return false;  // an orphan
  if (!floor_hash_) floor_hash_ = floor_hash();
  if (block.hash == floor_hash_) return true;
  const absl::StatusOr<v1::Run> run = node_.fetch(origin_, block.header.first_sequence);
  return run.ok() && run->hash() == as_text(block.hash);
}

ledger::Digest Doubts::floor_hash() const {
  const absl::StatusOr<v1::GetCheckpointResponse> floor = node_.checkpoint(origin_, /*at_end=*/false);
  if (!floor.ok()) return {};
  return ledger::parse_checkpoint(as_bytes(floor->checkpoint())).value_or(ledger::Checkpoint{}).tip.hash;
}

std::map<ledger::Sequence, Doubts::Finding> Doubts::look_up() const {
  std::map<ledger::Sequence, Finding> findings;
  if (doubts_.empty()) return findings;
  for (const auto& [number, doubt] : doubts_) findings[doubt.old_sequence] = Finding::kUnknown;
  for_each_retained([&](const v1::Batch& batch) {
    const auto found = doubts_.find({ledger::ProducerId{batch.producer()}, batch.producer_sequence()});
    if (found == doubts_.end()) return;
    const bool is_same = ledger::sha256(as_bytes(batch.payload())) == found->second.payload_hash;
    findings[found->second.old_sequence] = is_same ? Finding::kSaved : Finding::kOther;
  });
  return findings;
}

void Doubts::for_each_retained(const std::function<void(const v1::Batch&)>& visit) const {
  const v1::NodeStatus status = node_.status().value_or(v1::NodeStatus{});
  const auto own = std::ranges::find(status.members(), index_of(origin_), &v1::MemberStatus::id);
  if (own == status.members().end()) return;
  v1::SubscribeRequest request;
  request.add_origins(own->id());
  request.set_start(v1::SubscribeRequest::START_OLDEST);
  request.set_mode(v1::SubscribeRequest::MODE_TENTATIVE);
  grpc::ClientContext context;
  context.set_deadline(std::chrono::system_clock::now() + node_.timeout());
  const auto call = v1::Delivery::Stub{node_.channel()}.Subscribe(&context, request);
  v1::SubscribeResponse response;
  for (ledger::Sequence next = own->first_sequence(); next < own->next_sequence() && call->Read(&response);) {
    for (const v1::Run& run : response.runs()) {
      std::ranges::for_each(run.batches(), visit);
      next = run.first_sequence() + run.batches_size();
    }
  }
  context.TryCancel();
}

}  // namespace tallyrun::cli
