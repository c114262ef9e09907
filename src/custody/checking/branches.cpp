#include "custody/checking/branches.h"

#include "base/struct_codec.h"
#include "base/try.h"
#include "custody/talking/compare.h"

namespace tallyrun::custody {
namespace {

using quorum::EpochProof;
using quorum::Height;

constexpr int kQuestionsPerTick = 16;
constexpr std::size_t kProofsMax = 4;

// The height of the last stored block that ranks no higher. It searches by halves, from the likeliest place.
absl::StatusOr<Height> last_up_to(store::Archive& archive, MemberId origin, const quorum::Rank& rank) {
  const store::Extent extent = archive.extent(origin);
  Height low = extent.whole_from().height, high = extent.durable.height + 1;
  for (Height middle = std::min(rank.height, high - 1); low + 1 < high; middle = low + (high - low) / 2) {
    if (middle <= low) continue;
    const absl::StatusOr<store::StoredBlock> block = archive.read_block(origin, middle);
    TALLYRUN_TRY(block);
    const quorum::Rank found{block->header.incarnation, middle};
    if (found == rank) return middle;
    (found < rank ? low : high) = middle;
  }
  return low;
}

// Of the first block of a later epoch.
std::optional<EpochProof> proof_after(store::Archive& archive, MemberId origin, quorum::Epoch epoch) {
  const absl::StatusOr<Height> last = last_up_to(archive, origin, {epoch, UINT64_MAX});
  if (!last.ok()) return std::nullopt;
  const absl::StatusOr<store::StoredBlock> block = archive.read_block(origin, *last + 1);
  return block.ok() ? parse_struct<EpochProof>(block->epoch_proof.view()) : std::nullopt;
}

}  // namespace

bool Branches::is_in_doubt(MemberId origin) const {
  const store::Extent held = context_.archive.extent(origin);
  if (commits_.is_halted(origin) || context_.roster->find_present_or_former(origin) == nullptr) return false;
  // The log of a stream that has forked is evidence, and may be the only copy of its history.
  if (keeper_.has_forked(origin)) return origin != context_.self;
  // A copy that is all trimmed still ends in a committed block.
  return held.bytes() > 0 ||
         (replicator_.stuck(origin) && held.end.height > 0 && held.end == commits_.decided(origin));
}

void Branches::tick(Instant now) {
  forked_.tick(now);
  const quorum::Voting& voting = commits_.voting();
  const Duration exchange = context_.periods.exchange();
  int questions = 0;
  for (std::size_t index = turn_, end = turn_ + context_.id_limit; index < end; ++index) {
    const MemberId origin = member_at(index % context_.id_limit);
    const quorum::Link& tip = voting.synced(origin);
    const Height committed = voting.committed(origin).height;
    const bool stands_still =
        committed < tip.height() || replicator_.stuck(origin) || keeper_.has_forked(origin);
    if (!stands_still || !is_in_doubt(origin)) {
      inquiries_.erase(origin);
      continue;
    }
    Inquiry& inquiry = inquiries_.try_emplace(origin, Inquiry{committed, now}).first->second;
    if (std::exchange(inquiry.committed, committed) != committed) {
      inquiry.since = now;
      inquiry.gone_on.clear();
    }
    const bool is_overdue = now - inquiry.since >= exchange;
    const bool is_superseded =
        voting.promises().of(origin).epoch > tip.epoch && context_.roster->find(origin);
    if (now < inquiry.ask_at || !(is_overdue || is_superseded) || ++questions > kQuestionsPerTick) continue;
    turn_ = index_of(origin) + 1;
    inquiry.ask_at = is_superseded ? now : now + exchange;
    ask_about_tip(origin, inquiry, now);
    if (!is_overdue || now < inquiry.probe_at) continue;
    inquiry.probe_at = now + exchange;
    probe(origin);
  }
}

void Branches::ask_about_tip(MemberId origin, Inquiry& inquiry, Instant now) {
  const quorum::Link& tip = commits_.voting().synced(origin);
  const BranchQuery query{origin, Landmark::at(tip.tip), tip.epoch};
  if (inquiry.proofs.size() >= kProofsMax)
    inquiry.proofs.erase(
        std::next(inquiry.proofs.begin(), static_cast<std::ptrdiff_t>(random_.below(inquiry.proofs.size()))));
  for (const MemberId peer : std::set{origin, context_.random_live_peer(random_, now).value_or(origin)}) {
    if (!context_.is_peer(peer) || !context_.carrier.is_live(peer, now)) continue;
    if (inquiry.proofs.size() <= kProofsMax) inquiry.proofs[peer];
    outbox_.send(peer, query);
  }
}

// Most branches part just after the commit point. Any other is cut down by halves.
void Branches::probe(MemberId origin) {
  const Height last = commits_.voting().synced(origin).height();
  const Height first = std::min(
      last,
      std::max(commits_.decided(origin).height, context_.archive.extent(origin).whole_from().height) + 1);
  const Height height = random_.chance(0.5) ? first : first + random_.below(last - first + 1);
  context_.run(
      context_.reads_of(origin),
      [&archive = context_.archive, origin, height] { return read_link(archive, origin, height); },
      [this, origin](const absl::StatusOr<quorum::Link>& link, Instant now) {
        const auto inquiry = inquiries_.find(origin);
        if (!link.ok() || inquiry == inquiries_.end()) return;
        const Landmark landmark = Landmark::at(link->tip);
        if (std::exchange(inquiry->second.probe, landmark) != landmark) inquiry->second.refuters.clear();
        if (!inquiry->second.refuters.empty()) return ask_voters({origin, landmark});
        std::vector<MemberId> voters = commits_.configuration().voters;
        std::erase_if(voters,
                      [&](MemberId it) { return it == context_.self || !context_.carrier.is_live(it, now); });
        if (!voters.empty())
          outbox_.send(voters[random_.below(voters.size())], BranchQuery{origin, landmark});
      });
}

void Branches::ask_voters(const BranchQuery& query) {
  for (const MemberId voter : commits_.configuration().voters) {
    if (voter != context_.self) outbox_.send(voter, query);
  }
}

// A later epoch is committed here at its height or before. So this copy refutes it without being as long.
bool Branches::is_overtaken(const BranchQuery& block) const {
  const quorum::Link* last =
      commits_.voting().chain(block.origin).find(commits_.decided(block.origin).height);
  return block.epoch > 0 && last != nullptr && block.epoch < last->epoch &&
         last->height() <= block.landmark.height;
}

// All that leads to the end of a closed stream counts as committed here.
void Branches::on_query(MemberId peer, const BranchQuery& query) {
  if (context_.roster->find_present_or_former(query.origin) == nullptr) return;
  context_.run(
      context_.reads_of(query.origin),
      [&archive = context_.archive, network = context_.network, query, is_overtaken = is_overtaken(query),
       roster_version = context_.roster->version, committed = commits_.decided(query.origin),
       end = Landmark::at(context_.last_tip_of(query.origin))] {
        const auto& [origin, landmark, epoch] = query;
        const Comparison comparison = compare(archive, origin, landmark);
        const auto is_final = [&] {
          return query.landmark.height <= committed.height ||
                 (query.landmark.height <= end.height &&
                  compare(archive, query.origin, end) == Comparison::kAgrees);
        };
        BranchReply reply{query, committed.offset,
                          is_overtaken || (comparison == Comparison::kDiffers && is_final())};
        reply.roster_version = roster_version;
        if (comparison != Comparison::kAgrees && epoch > 0) reply.proof = proof_after(archive, origin, epoch);
        if (reply.proof && !reply.proof->orphans({epoch, landmark.height})) reply.proof.reset();
        if (comparison == Comparison::kDiffers && !reply.proof)
          reply.instead = seal_at(archive, network, origin, landmark.height);
        return reply;
      },
      [this, peer](BranchReply reply, Instant) {
        if (reply.is_refuted && reply.instead)
          contest(peer, {reply.query.origin, {reply.instead->height, reply.instead->hash(context_.network)}});
        if (!reply.proof) return outbox_.send(peer, reply);
        std::map<MemberId, quorum::Promise> rest = std::exchange(reply.proof->promises, {});
        reply.promises = static_cast<std::uint32_t>(rest.size());
        while (!rest.empty() && reply.promises <= context_.id_limit) {
          reply.proof->promises.insert(rest.extract(rest.begin()));
          if (!rest.empty() && reply.proof->promises.size() < BranchReply::kPromisesMax) continue;
          outbox_.send(peer, reply);
          reply.proof->promises.clear();
        }
      });
}

void Branches::contest(MemberId voter, const BranchQuery& query) {
  const auto& [origin, block, epoch] = query;
  if (!context_.is_voter(voter) || block.height > commits_.decided(origin).height || context_.end_of(origin))
    return;
  Contest& contest = contests_[origin];
  if (contest.query != query) contest = {query};
  if (contest.asked.insert(voter).second) outbox_.send(voter, query);
}

void Branches::on_replaced(const BranchQuery& block, Instant now) {
  if (now < contest_at_ || commits_.is_halted(block.origin)) return;
  contest_at_ = now + context_.periods.lease();
  contests_.erase(block.origin);
  for (const MemberId voter : context_.other_voters) contest(voter, block);
}

void Branches::on_contested(MemberId voter, const BranchQuery& query, Instant now) {
  const auto found = contests_.find(query.origin);
  if (found == contests_.end() || found->second.query != query || !found->second.asked.contains(voter))
    return;
  if (keeper_.has_forked(query.origin) || !found->second.refuters.insert(voter).second) return;
  outbox_.warn("contested", voter,
               fmt::format("{} says that it has committed another block {} of {} than this node",
                           context_.name_of(voter), query.landmark.height, context_.name_of(query.origin)));
  if (is_weak_quorum(found->second.refuters)) commits_.halt(query.origin, now);
}

void Branches::on_reply(MemberId peer, const BranchReply& reply, Instant now) {
  forked_.on_reply(peer, reply, now);
  if (reply.is_refuted) on_contested(peer, reply.query, now);
  const auto found = inquiries_.find(reply.query.origin);
  if (found == inquiries_.end() || !is_in_doubt(found->first)) return;
  Inquiry& inquiry = found->second;
  if (reply.proof) on_proof(peer, reply, inquiry);
  if (!context_.is_voter(peer)) return;
  // A refutation holds only for the epoch that it names.
  const bool is_as_asked =
      reply.query.landmark == inquiry.probe &&
      (reply.query.epoch == 0 || reply.query.epoch == commits_.voting().synced(found->first).epoch);
  if (reply.is_refuted && is_as_asked && inquiry.probe.height > 0 && counts(reply))
    on_refuted(peer, reply.query, inquiry, now);
}

// The promises to a removed member prove nothing: its stream may yet end at a block that they ruled out.
void Branches::on_proof(MemberId peer, const BranchReply& reply, Inquiry& inquiry) {
  const MemberId origin = reply.query.origin;
  const auto gathered = inquiry.proofs.find(peer);
  EpochProof part = reply.proof.value_or(EpochProof{});
  if (gathered == inquiry.proofs.end() || part.origin != origin || context_.roster->find(origin) == nullptr ||
      !part.orphans(commits_.voting().chain(origin).end().rank()) ||
      commits_.voting().chain(origin).end().epoch == 0)
    return;
  if (part.signature == gathered->second.signature) part.promises.merge(gathered->second.promises);
  if (part.promises.size() < std::min<std::size_t>(reply.promises, context_.id_limit)) {
    gathered->second = std::move(part);
    return;
  }
  inquiry.proofs.erase(gathered);
  truncate(
      origin,
      [&archive = context_.archive, roster = context_.roster, handover = handover_,
       proof = std::move(part)]() -> absl::StatusOr<quorum::Link> {
        const auto verify = [&](MemberId member, const ledger::Digest& digest,
                                const ledger::Signature& signature) {
          return ledger::verify(roster->keys_of(member), digest, signature);
        };
        if (!proof.is_valid(roster->network, handover, verify))
          return absl::InvalidArgumentError("a false proof");
        const absl::StatusOr<Height> last = last_up_to(archive, proof.origin, proof.parent);
        TALLYRUN_TRY(last);
        return read_link(archive, proof.origin, *last);
      },
      peer);
}

// One proof is not enough: a later epoch may have taken those blocks up again, and committed them. But then
// every quorum has an honest voter that holds them, once its earlier replies are no longer on their way.
void Branches::on_gone_on(MemberId origin, MemberId peer, Instant now) {
  const auto found = inquiries_.find(origin);
  if (found == inquiries_.end()) return;
  Inquiry& inquiry = found->second;
  if (inquiry.committed != commits_.voting().committed(origin).height ||
      now - inquiry.since < context_.periods.lease())
    return;
  inquiry.gone_on.insert(peer);
  const auto votes = [&](MemberId member) { return context_.is_voter(member); };
  if (std::cmp_greater_equal(std::ranges::count_if(inquiry.gone_on, votes), commits_.configuration().quorum))
    commits_.halt(origin, now);
}

// Only those who still vote count: a liar's removal may lower the number that is needed.
bool Branches::is_weak_quorum(const std::set<MemberId>& members) const {
  const auto votes = [&](MemberId member) { return context_.is_voter(member); };
  return std::cmp_greater_equal(std::ranges::count_if(members, votes), commits_.weak_quorum_of_others());
}

// That of a closed stream may rest on the governors' word alone, and so may any under a later roster. If the
// stream has forked, both sides are of one epoch, and a voter that changed sides would vote twice.
bool Branches::counts(const BranchReply& refutation) {
  const auto& [origin, block, epoch] = refutation.query;
  if (!keeper_.has_forked(origin)) return true;
  if (context_.end_of(origin) == nullptr) return refutation.roster_version <= context_.roster->version;
  const ledger::Tip& decided = commits_.decided(origin);
  return block.height <= decided.height ||
         (block.height == decided.height + 1 && refutation.committed > decided.offset) ||
         forked_.may_change_sides(origin);
}

void Branches::on_refuted(MemberId voter, const BranchQuery& query, Inquiry& inquiry, Instant now) {
  const MemberId origin = query.origin;
  const Landmark first = query.landmark;
  if (inquiry.refuters.empty()) ask_voters({origin, first});
  inquiry.refuters.insert(voter);
  if (commits_.voting().presumes_word_of(origin)) inquiry.refuters.insert(origin);
  if (!is_weak_quorum(inquiry.refuters)) return;
  const ledger::Tip* held = commits_.voting().find(origin, first.height);
  if (first.height <= commits_.decided(origin).height && held != nullptr && held->hash == first.hash)
    return commits_.halt(origin, now);
  replicator_.shun(origin, first.hash);
  truncate(origin, [&archive = context_.archive, origin, first]() -> absl::StatusOr<quorum::Link> {
    if (compare(archive, origin, first) != Comparison::kAgrees) return absl::NotFoundError("it is gone");
    return read_link(archive, origin, first.height - 1);
  });
}

void Branches::drop_uncommitted(MemberId origin) {
  truncate(origin, [&archive = context_.archive, origin, committed = commits_.decided(origin).height] {
    return read_link(archive, origin, std::max(committed, archive.extent(origin).whole_from().height));
  });
}

void Branches::drop_after(MemberId origin, const ledger::Tip& last, Instant now) {
  if (!is_in_doubt(origin) || (origin == context_.self && !may_cut_log_(/*is_disk_old=*/false, now))) return;
  truncate(origin, [last] { return quorum::Link{last}; });
}

// What was found holds only for the copy as it was.
void Branches::truncate(MemberId origin, FindEnd find_end, std::optional<MemberId> prover) {
  const ledger::Tip examined = context_.archive.extent(origin).end;
  if (examined.hash != commits_.voting().synced(origin).tip.hash || !truncating_.insert(origin).second)
    return;
  context_.run(context_.reads_of(origin), std::move(find_end),
               [this, origin, examined, prover](const absl::StatusOr<quorum::Link>& end, Instant now) {
                 truncating_.erase(origin);
                 if (!end.ok() || end->height() >= examined.height || !is_in_doubt(origin) ||
                     !replicator_.idle(origin) || context_.archive.extent(origin).end != examined)
                   return;
                 if (origin == context_.self && (end->height() < commits_.decided(origin).height ||
                                                 !may_cut_log_(/*is_disk_old=*/true, now)))
                   return;
                 if (commits_.truncate(origin, *end, now)) return void(inquiries_.erase(origin));
                 if (prover && end->height() < commits_.voting().committed(origin).height)
                   on_gone_on(origin, *prover, now);
               });
}

}  // namespace tallyrun::custody
