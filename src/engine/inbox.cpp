#include "engine/inbox.h"

#include "base/overloaded.h"

namespace tallyrun::engine {

using namespace custody;
using Kind = Subject::Kind;

namespace {

using Purpose = PeerJobs::Purpose;

// With so many jobs waiting for a peer, its messages are dropped if they could add another. Its notes renew
// leases, so they have room beyond that, which only notes can fill.
constexpr std::size_t kBacklogMax = 16, kBacklogMaxForNotes = 2 * kBacklogMax;

Purpose purpose_of(const Message& message) {
  const bool asks = std::holds_alternative<ChainQuery>(message) ||
                    std::holds_alternative<BranchQuery>(message) ||
                    std::holds_alternative<HoldingsQuery>(message);
  return asks ? Purpose::kQuestion : Purpose::kNews;
}

// It may have the rosters, show that it follows others, and have what it holds certified.
bool is_business_of_former_member(const Message& message) {
  if (const auto* request = std::get_if<FragmentRequest>(&message))
    return request->subject.kind == Kind::kRoster;
  if (const auto* fragment = std::get_if<Fragment>(&message)) return fragment->subject.kind == Kind::kRoster;
  return std::holds_alternative<RosterDigest>(message) || std::holds_alternative<SignatureRequest>(message);
}

}  // namespace

// Each peer has its own ration, so that none can use up another's. Downloads keep theirs in bytes too.
bool Inbox::has_time_for(MemberId peer, const Message& message) {
  constexpr std::size_t kChecksPerTick = 36, kReadsPerTickMin = 4, kReadsPerTickOfAll = 96;
  constexpr std::size_t kSignaturesPerTick = 64;   // twice as many rounds as a member begins
  constexpr std::size_t kDocumentsPerTick = 1024;  // the lists of the largest network
  const bool is_behind = parts_.peer_jobs.backlog(peer, purpose_of(message)) >= kBacklogMax;
  if (std::holds_alternative<FragmentRequest>(message))
    return ++handled_[peer].documents <= kDocumentsPerTick;
  if (const auto* fragment = std::get_if<Fragment>(&message))
    return !is_behind || fragment->subject.kind != Kind::kCheckpoint;
  // A round takes one from each voter, and checks no more than it needs.
  if (std::holds_alternative<SignatureReply>(message)) return true;
  if (std::holds_alternative<SignatureRequest>(message))
    return ++handled_[peer].signatures <= kSignaturesPerTick;
  // One proof is checked for each question.
  if (std::holds_alternative<BranchReply>(message)) return !is_behind;
  const auto* reply = std::get_if<ChainReply>(&message);
  const bool reads = reply ? reply->instead.has_value() : purpose_of(message) == Purpose::kQuestion;
  if (!reads) return ++handled_[peer].checks <= kChecksPerTick;
  return !is_behind && ++handled_[peer].reads <=
                           std::max(kReadsPerTickMin, kReadsPerTickOfAll / parts_.context.peers.size());
}

// A note may cost signature checks. The ration is about four times what a member in a hurry sends.
void Inbox::hear_note(MemberId peer, absl::FunctionRef<void()> take) {
  constexpr std::size_t kNotesPerTickMin = 44;
  constexpr Duration kSpacing = 15ms;
  const std::size_t ration =
      std::max<std::size_t>(kNotesPerTickMin, parts_.context.periods.heartbeat / kSpacing);
  if (++handled_[peer].notes <= ration &&
      parts_.peer_jobs.backlog(peer, Purpose::kNews) < kBacklogMaxForNotes)
    parts_.peer_jobs.on_behalf_of(peer, Purpose::kNews, take);
}

void Inbox::on_message(MemberId peer, const Message& message, Instant now) {
  if ((parts_.context.is_peer(peer) || is_business_of_former_member(message)) && has_time_for(peer, message))
    parts_.peer_jobs.on_behalf_of(peer, purpose_of(message), [&] { route(peer, message, now); });
}

void Inbox::route(MemberId peer, const Message& message, Instant now) {
  const Overloaded handlers{
      [&](const ChainQuery& query) { on_chain_query(peer, query, now); },
      [&](const ChainReply& reply) { on_chain_reply(peer, reply, now); },
      [&](const Fork& fork) { on_fork(fork, now); },
      [&](const FragmentRequest& wanted) { serve(peer, wanted, now); },
      [&](const Fragment& fragment) {
        if (const std::optional<Bytes> document = parts_.downloads.on_fragment(peer, fragment, now))
          on_fetched(peer, fragment.subject, *document, now);
      },
      [&](const KeepingQuery& query) { parts_.copies.on_query(peer, query, parts_.startup.epoch()); },
      [&](const Keeping& keeping) { parts_.copies.on_keeping(peer, keeping); },
      [&](const RosterDigest& held) { parts_.rosters.on_digest(peer, held, now); },
      [&](const BranchQuery& query) { parts_.branches.on_query(peer, query); },
      [&](const BranchReply& reply) {
        // Before the branch is dropped, and the evidence with it.
        if (reply.instead && parts_.context.roster->find_present_or_former(reply.instead->origin))
          parts_.fork_detector.examine(*reply.instead);
        parts_.branches.on_reply(peer, reply, now);
      },
      [&](const SignatureRequest& request) { parts_.signer.on_request(peer, request, now); },
      [&](const SignatureReply& reply) { parts_.certifier.on_reply(peer, reply); },
      [&](const quorum::Question& question) { parts_.standings.acceptor().on_question(peer, question, now); },
      [&](const quorum::Answer& answer) {
        if (parts_.succession.covers(peer, answer, now)) parts_.attestations.on_answer(peer, answer, now);
      },
      [&](const quorum::BallotWord& word) { parts_.succession.on_word(peer, word, now); },
      [&](const quorum::AttestationQuery& query) { parts_.attestations.on_query(peer, query); },
      [&](const quorum::AttestationReply& reply) { parts_.attestations.on_reply(peer, reply, now); },
      [&](const quorum::Attest& request) { parts_.attestations.on_attest(peer, request, now); },
      [&](const quorum::Attested& reply) { parts_.attester.on_attested(peer, reply); },
      [&](const quorum::PreparesQuery& query) { parts_.standings.acceptor().on_query(peer, query); },
      [&](const quorum::Prepares& shown) { parts_.standings.catch_up().on_prepares(peer, shown); },
      [&](const HoldingsQuery& query) { parts_.handover.on_query(peer, query); },
      [&](const Holdings& holdings) { parts_.handover.on_holdings(peer, holdings); },
      [&](const RecallQuery& query) { hindsight_.on_query(peer, query, now); },
      [&](const RecallReply& reply) { hindsight_.on_reply(peer, reply, now); },
      [&](const Echo& echo) {
        // A voter that has forked may echo a slot that names blocks which most will never see committed.
        parts_.orderer.on_echo(peer, parts_.keeper.has_forked(peer) ? Echo{} : echo, now);
      },
      [&](const CutQuery& query) { parts_.orderer.fetcher().on_query(peer, query); },
      [&](const CutReply& reply) {
        parts_.orderer.fetcher().on_reply(peer, reply, now);
        parts_.orderer.debt().on_reply(peer, reply);
        parts_.standstill.on_reply(peer, reply, now);
      },
      [&](const FootholdQuery&) { parts_.footholds.on_query(peer); },
      [&](const FootholdReply& reply) { parts_.shortcut.on_reply(peer, reply); },
      [&](const OrphanOffer& offer) { parts_.rescuer.on_offer(peer, offer, now); },
      [&](const OrphanVerdict& verdict) { parts_.orphan_holder.on_verdict(peer, verdict); }};
  std::visit(handlers, message);
}

void Inbox::on_fork(const Fork& fork, Instant now) {
  if (!parts_.keeper.has_forked(fork.one.origin) && fork.is_proven(*parts_.context.roster))
    parts_.fork_detector.record(fork, now);
}

void Inbox::on_chain_query(MemberId peer, const ChainQuery& query, Instant) {
  const bool in_service = service_.has_begun();
  if (!parts_.context.roster->find_present_or_former(query.origin)) return;
  if (!in_service && query.origin == parts_.context.self) return;
  parts_.fork_detector.on_chain_query(
      peer, {.query = query, .has_truncated = parts_.commits.has_truncated(query.origin)});
}

void Inbox::on_chain_reply(MemberId peer, const ChainReply& reply, Instant now) {
  const MemberId origin = reply.query.origin;
  if (!parts_.context.roster->find_present_or_former(origin)) return;
  parts_.revocations.on_chain_reply(peer, reply, now);
  parts_.fork_detector.on_chain_reply(reply);
  parts_.remote_damage.on_chain_reply(peer, reply, now);
  parts_.census.on_chain_reply(peer, reply);
  parts_.erasures.on_chain_reply(reply, now);
  parts_.shortfalls.on_chain_reply(peer, reply);
  disputes_.on_chain_reply(peer, reply, now);
}

void Inbox::serve(MemberId peer, const FragmentRequest& request, Instant now) {
  switch (request.subject.kind) {
    case Kind::kRoster:
      return parts_.rosters.on_fragment_request(peer, request);
    case Kind::kMotion:
      return parts_.succession.on_fragment_request(peer, request);
    case Kind::kCheckpoint:
      if (parts_.footholds.serve(peer, request)) return;
      return parts_.floor_taker.on_request(peer, request, now);
    case Kind::kOrphans:
      return parts_.orphan_holder.on_request(peer, request);
    case Kind::kWatermarks:
    case Kind::kFloors:
      return parts_.lists.on_request(peer, request);
    case Kind::kCuts:
      return parts_.orderer.fetcher().on_request(peer, request);
  }
}

void Inbox::on_fetched(MemberId peer, Subject subject, ByteView document, Instant now) {
  switch (subject.kind) {
    case Kind::kRoster:
      return parts_.rosters.on_fetched(peer, document, now);
    case Kind::kMotion:
      return parts_.succession.on_fetched(peer, document, now);
    case Kind::kCheckpoint:
      if (subject.origin == parts_.context.self) parts_.shortcut.on_fetched(document);
      return parts_.floor_taker.on_fetched(subject.origin, document, now);
    case Kind::kOrphans:
      return parts_.rescuer.on_fetched(peer, Slice::copy_of(document), now);
    case Kind::kWatermarks:
    case Kind::kFloors:
      return parts_.lists.on_fetched(subject, document);
    case Kind::kCuts:
      return parts_.orderer.fetcher().on_fetched(document);
  }
}

}  // namespace tallyrun::engine
