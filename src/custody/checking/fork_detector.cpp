#include "custody/checking/fork_detector.h"

#include "custody/talking/compare.h"

namespace tallyrun::custody {

void ForkDetector::tick(Instant now) {
  constexpr int kInquiriesPerTick = 16;
  dissent_.tick(now);
  damaged_.clear();
  for (const auto& [origin, range] : context_.archive.damage()) {
    damaged_.insert(origin);
    // Nobody need have what lies beyond a closed stream. It may yet be wanted, until the order to trim.
    const ledger::StreamEnd* end = context_.end_of(origin);
    if (end != nullptr && end->trimmed && end->tip.offset < range.end && feed_.stream(origin).unmended)
      give_up_damaged_end(origin);
  }
  std::vector<MemberId> origins = context_.origins;
  origins.push_back(context_.self);
  if (std::exchange(searched_under_, context_.roster->version) != context_.roster->version) {
    for (const MemberId origin : origins) look_for_own_excess(origin);
  }
  int inquiries = 0;
  for (std::size_t seen = 0; seen < origins.size() && inquiries < kInquiriesPerTick; ++seen) {
    const MemberId origin = origins[turn_++ % origins.size()];
    if (const std::optional<MemberId> peer = whom_to_ask(origin, now)) {
      compare_ends(origin, *peer);
      ++inquiries;
    }
  }

  if (now < audit_at_) return;
  audit_at_ = now + context_.periods.background();
  const std::optional<MemberId> peer = context_.random_live_peer(random_, now);
  if (!peer) return;
  compare_ends(context_.origins[random_.below(context_.origins.size())], *peer);
  for (const auto& [origin, fork] : memory_.latest()) outbox_.send(*peer, fork);
}

std::optional<MemberId> ForkDetector::whom_to_ask(MemberId origin, Instant now) {
  if (memory_.latest().contains(origin)) return std::nullopt;
  if (fetcher_.is_unproven(origin)) return context_.random_live_peer(random_, now);
  if (origin == context_.self) return std::nullopt;
  if (replicator_.is_complete(origin) && !damaged_.contains(origin)) return std::nullopt;
  const bool is_gone = fences_.is_silent(origin, now) || !context_.is_peer(origin);
  if (!is_gone && fences_.in_doubt(origin)) return origin;
  if (!is_gone && !replicator_.stuck(origin) && !damaged_.contains(origin)) return std::nullopt;
  return context_.random_live_peer(random_, now);
}

bool ForkDetector::has_retired_keys(MemberId origin) const {
  const ledger::Member* member = context_.roster->find_present_or_former(origin);
  return member != nullptr && !member->retired_keys.empty();
}

// A peer may agree, and yet have gone on with a block that this node can never take.
void ForkDetector::compare_ends(MemberId origin, MemberId peer) {
  inquire(origin, peer);
  if (has_retired_keys(origin)) inquire(origin, peer, context_.archive.extent(origin).end.height + 1);
}

// Any block differs from a hash of zeros, so the peer answers with its seal.
void ForkDetector::inquire(MemberId origin, MemberId peer, std::optional<std::uint64_t> height) {
  outbox_.send(peer, ChainQuery{origin, height ? Landmark{*height}
                                               : Landmark::at(context_.archive.extent(origin).end)});
}

void ForkDetector::on_chain_query(MemberId peer, ChainReply reply) {
  const MemberId origin = reply.query.origin;
  reply.synced = context_.archive.extent(origin).durable.offset;
  reply.floor = floors_.height(origin);
  reply.trimmed = floors_.base(origin).tip.height;
  reply.promised = memory_.keeper().stored().peer(origin).promised;
  context_.run(
      context_.reads_of(origin),
      [&context = context_, origin, reply,
       oldest = reply.query.landmark.height <= reply.floor
                    ? floors_.known(origin).checkpoint.seal
                    : floors_.base(origin).seal]() mutable -> std::optional<ChainReply> {
        const Landmark landmark = reply.query.landmark;
        const Comparison comparison = compare(context.archive, origin, landmark);
        // A reply that neither agrees nor shows a seal disowns the block, so a failed read gets none.
        if (comparison == Comparison::kUnreadable) return std::nullopt;
        reply.agrees = comparison == Comparison::kAgrees;
        // If that block is damaged, a later one can still prove a fork, by its incarnation.
        const std::uint64_t last = context.archive.extent(origin).end.height;
        const bool differs = comparison == Comparison::kDiffers;
        if (differs || (comparison == Comparison::kNotHeld && landmark.height < last)) {
          const auto seal =
              read_seal(context.archive, context.network, origin, differs ? landmark.height : last);
          if (absl::IsUnavailable(seal.status())) return std::nullopt;
          if (seal.ok()) reply.instead = *seal;
        }
        if (!reply.agrees && !reply.instead && oldest.height >= landmark.height) reply.instead = oldest;
        return reply;
      },
      [this, peer](const std::optional<ChainReply>& found, Instant) {
        if (found) answer(peer, *found);
      });
}

// A void seal, or one under a retired key, travels as no proof, so each side of a difference must find it out
// for itself.
void ForkDetector::answer(MemberId peer, ChainReply reply) {
  const auto& [origin, landmark] = reply.query;
  // Not before the read, which may have found a block that came meanwhile.
  reply.reservation = vouching_.reservation(origin, landmark.height);
  outbox_.send(peer, reply);
  if (!reply.instead) return;
  if (landmark.hash != ledger::Digest{}) inquire(origin, peer, landmark.height);
  if (has_retired_keys(origin)) look_for_excess(context_.self, *reply.instead);
}

// On the executor that appends, so that it sees all that was taken under an earlier roster.
void ForkDetector::look_for_own_excess(MemberId origin) {
  for (const ledger::RetiredKey& retired : context_.roster->find_present_or_former(origin)->retired_keys) {
    context_.run(
        origin == context_.self ? Executor::kOriginLog : Executor::kReplicas,
        [&context = context_, origin, last = retired.last.height] {
          const std::uint64_t height = std::max(last, context.archive.extent(origin).begin.height) + 1;
          return seal_at(context.archive, context.network, origin, height);
        },
        [this](const std::optional<ledger::Seal>& seal, Instant) {
          if (seal) look_for_excess(context_.self, *seal);
        });
  }
}

void ForkDetector::look_for_excess(MemberId holder, const ledger::Seal& seal) {
  context_.run(
      context_.reads_of(seal.origin),
      [roster = context_.roster, seal] {
        return std::ranges::any_of(
            roster->find_present_or_former(seal.origin)->retired_keys, [&](const ledger::RetiredKey& it) {
              return seal.height > it.last.height && seal.signed_by(roster->network, {&it.key, 1});
            });
      },
      [this, roster = context_.roster, holder, seal](bool is_excess, Instant) {
        if (is_excess && roster == context_.roster) dissent_.report_excess(holder, seal);
      });
}

void ForkDetector::on_chain_reply(MemberId peer, const ChainReply& reply) {
  const MemberId origin = reply.query.origin;
  dissent_.on_chain_reply(peer, reply);
  if (reply.instead && reply.instead->origin == origin) {
    examine(peer, *reply.instead);
    if (has_retired_keys(origin)) {
      hear_dissent(peer, *reply.instead);
      look_for_excess(peer, *reply.instead);
    }
  }
  const bool is_disowned = peer == origin && fences_.in_doubt(origin) && !reply.agrees && !reply.instead &&
                           reply.query.landmark.height <= context_.archive.extent(origin).end.height;
  if (!is_disowned || !damaged_.contains(origin)) return;
  // The origin has settled without the damaged end, and has no block at that height yet that would stand
  // against it. Nobody can mend it, and the origin's next start would wait for it.
  give_up_damaged_end(origin);
}

void ForkDetector::give_up_damaged_end(MemberId origin) {
  context_.run(
      context_.reads_of(origin),
      [&archive = context_.archive, origin] {
        return Findings{.intact_until = before_damaged_end(archive, origin)};
      },
      std::bind_front(&ForkDetector::act_on, this, context_.self, origin));
}

void ForkDetector::examine(MemberId witness, const ledger::Seal& other) {
  // Of blocks that it does not hold, a node may still have a seal.
  std::vector<ledger::Seal> kept{floors_.known(other.origin).checkpoint.seal,
                                 floors_.base(other.origin).seal};
  const auto& left_behind = memory_.keeper().latest().left_behind;
  if (left_behind.contains(other.origin)) kept.push_back(left_behind.at(other.origin));

  context_.run(
      context_.reads_of(other.origin),
      [&archive = context_.archive, roster = context_.roster, other, kept = std::move(kept)]() -> Findings {
        if (!other.signed_by(roster->network, roster->keys_of(other.origin))) return {};
        const ledger::Tip end = archive.extent(other.origin).end;
        const auto held = seal_at(archive, roster->network, other.origin, std::min(other.height, end.height));
        // If its own block's key has been retired since, no other member will believe it, but this one must
        // know.
        if (held && Fork{*held, other}.is_contradiction()) return {Fork{*held, other}};
        for (const ledger::Seal& seal : kept) {
          if (Fork{seal, other}.is_proven(*roster)) return {Fork{seal, other}};
        }
        // Damage at the end cannot be mended by those who hold another block in its place.
        if (other.height != end.height || other.hash(roster->network) == end.hash) return {};
        return {.intact_until = before_damaged_end(archive, other.origin)};
      },
      std::bind_front(&ForkDetector::act_on, this, witness, other.origin));
}

void ForkDetector::hear_dissent(MemberId peer, const ledger::Seal& other) {
  context_.run(
      context_.reads_of(other.origin),
      [&archive = context_.archive, roster = context_.roster, other]() -> std::optional<Fork> {
        const ledger::Member& origin = *roster->find_present_or_former(other.origin);
        const std::uint64_t height = std::min(other.height, archive.extent(other.origin).end.height);
        const auto held = seal_at(archive, roster->network, other.origin, height);
        if (!held || !Fork{*held, other}.is_contradiction()) return std::nullopt;
        const auto has_signed = [&](const ledger::RetiredKey& it) {
          return other.signed_by(roster->network, {&it.key, 1});
        };
        return std::ranges::any_of(origin.retired_keys, has_signed) ? std::optional{Fork{*held, other}}
                                                                    : std::nullopt;
      },
      [this, peer](const std::optional<Fork>& fork, Instant now) {
        if (fork && dissent_.proves(peer, *fork, now)) on_contradiction_(peer, *fork, now);
      });
}

void ForkDetector::on_stray_floor(const ledger::Checkpoint& floor) {
  if (floor.seal.height == 0) return;  // the end of a closed stream has no seal
  context_.run(
      context_.reads_of(floor.origin),
      [&context = context_, origin = floor.origin, tip = floor.tip, other = floor.seal]() -> Findings {
        const ledger::Tip end = context.archive.extent(origin).end;
        const auto held = seal_at(context.archive, context.network, origin, std::min(tip.height, end.height));
        if (!held) return {std::nullopt, before_damaged_end(context.archive, origin)};
        const Fork fork{*held, other};
        const bool contradicts =
            fork.is_contradiction() || (held->height < tip.height && !tip.may_follow(end));
        return {contradicts ? std::optional{fork} : std::nullopt, std::nullopt};
      },
      std::bind_front(&ForkDetector::act_on, this, context_.self, floor.origin));
}

void ForkDetector::act_on(MemberId witness, MemberId origin, const Findings& findings, Instant now) {
  if (findings.fork) return on_contradiction_(witness, *findings.fork, now);
  if (!findings.intact_until || origin == context_.self) return;
  outbox_.alarm("damage",
                fmt::format("the damaged end of the stream of {} is not in a peer's history: giving it "
                            "up from batch {}, unless it has just been mended",
                            context_.name_of(origin), findings.intact_until->next_sequence));
  replicator_.cut(origin, *findings.intact_until, now);
}

bool ForkDetector::record(const Fork& fork, Instant now) {
  if (memory_.latest().contains(fork.one.origin)) return false;
  memory_.change(now)[fork.one.origin] = fork.one.origin == context_.self ? confess(fork) : fork;
  outbox_.send(fork.one.origin, fork);
  return true;
}

// What convinces an origin may convince nobody else: a retired key, or two blocks of different heights. It
// then signs both for one height, so that every member halts.
Fork ForkDetector::confess(Fork fork) const {
  const ledger::SigningKey* key = context_.signing_key();
  if (key == nullptr || fork.is_proven(*context_.roster)) return fork;
  fork.other.height = fork.one.height;
  for (ledger::Seal* seal : {&fork.one, &fork.other})
    seal->signature = key->sign(seal->digest(context_.network));
  return fork;
}

}  // namespace tallyrun::custody
