#include "engine/inbox.h"

namespace tallyrun::engine {

using Kind = custody::Subject::Kind;

// Each peer has its own ration, so that none can use up another's. Downloads keep theirs in bytes.
bool Inbox::has_time_for(MemberId peer, const custody::Message& message) {
  using namespace custody;
  constexpr std::size_t kChecksPerTick = 36, kReadsPerTickMin = 4, kReadsPerTickOfAll = 96;
  if (std::holds_alternative<FragmentRequest>(message) || std::holds_alternative<Fragment>(message))
    return true;
  const auto* reply = std::get_if<ChainReply>(&message);
  const bool reads = reply ? reply->instead.has_value()
                           : std::holds_alternative<ChainQuery>(message) ||
                                 std::holds_alternative<IncarnationQuery>(message);
  if (!reads) return ++handled_[peer].checks <= kChecksPerTick;
  return ++handled_[peer].reads <=
         std::max(kReadsPerTickMin, kReadsPerTickOfAll / parts_.context.peers.size());
}

// A former member may have the rosters, and nothing else.
void Inbox::on_message(MemberId peer, const custody::Message& message, Instant now) {
  const auto* request = std::get_if<custody::FragmentRequest>(&message);
  if (parts_.context.is_peer(peer) ? has_time_for(peer, message)
                                   : request && request->subject.kind == Kind::kRoster)
    std::visit([&](const auto& contents) { on(peer, contents, now); }, message);
}

// Until it has settled, this node cannot vouch for its own log, nor speak for its consumers.
void Inbox::on(MemberId peer, const custody::ChainQuery& query, Instant) {
  if (service_.has_begun())
    return parts_.fork_detector.on_chain_query(peer, query, parts_.voter.spared(query.origin));
  if (query.origin != parts_.context.self) parts_.fork_detector.on_chain_query(peer, query, 0);
}

void Inbox::on(MemberId peer, const custody::ChainReply& reply, Instant now) {
  const MemberId origin = reply.query.origin;
  if (!parts_.context.roster->find_present_or_former(origin)) return;
  if (reply.instead && reply.instead->origin == parts_.context.self)
    parts_.startup.on_seal(peer, *reply.instead, now);
  parts_.fences.on_chain_reply(peer, reply, now);
  parts_.voter.on_chain_reply(peer, reply);
  parts_.revocations.on_chain_reply(peer, reply, now);
  parts_.fork_detector.on_chain_reply(peer, reply);
  parts_.floor_fetcher.on_heard_of(origin, reply.floor, peer, now);
}

void Inbox::on(MemberId, const custody::Fork& fork, Instant now) {
  if (!parts_.keeper.has_forked(fork.one.origin) && fork.is_proven(*parts_.context.roster))
    on_fork_(fork, now);
}

void Inbox::on(MemberId peer, const custody::FragmentRequest& request, Instant) {
  switch (request.subject.kind) {
    case Kind::kRoster:
      return parts_.rosters.on_fragment_request(peer, request);
    case Kind::kFloor:
      return parts_.floors.on_fragment_request(peer, request);
    case Kind::kProposal:
      return parts_.proposer.on_fragment_request(peer, request);
  }
}

void Inbox::on(MemberId peer, const custody::Fragment& fragment, Instant now) {
  const std::optional<Bytes> document = parts_.downloads.on_fragment(peer, fragment, now);
  if (!document) return;
  switch (fragment.subject.kind) {
    case Kind::kRoster:
      return parts_.rosters.on_fetched(peer, *document, now);
    case Kind::kFloor:
      return parts_.floor_fetcher.on_fetched(peer, fragment.subject.origin, *document);
    case Kind::kProposal:
      return parts_.voter.on_fetched(peer, *document);
  }
}

void Inbox::on(MemberId peer, const custody::Confirmations& confirmations, Instant) {
  if (service_.has_begun()) parts_.voter.on_confirmations(peer, confirmations);
}

void Inbox::on(MemberId peer, const custody::Endorsement& endorsement, Instant now) {
  if (service_.has_begun()) parts_.proposer.on_endorsement(peer, endorsement, now);
}

void Inbox::on(MemberId peer, const custody::RosterDigest& held, Instant now) {
  parts_.rosters.on_digest(peer, held, now);
}

void Inbox::on(MemberId peer, const custody::IncarnationQuery& query, Instant) {
  if (service_.has_begun()) parts_.incarnation_ends.on_query(peer, query);
}

void Inbox::on(MemberId peer, const custody::IncarnationEnd& reply, Instant now) {
  parts_.incarnation_ends.on_reply(peer, reply, now);
}

}  // namespace tallyrun::engine
