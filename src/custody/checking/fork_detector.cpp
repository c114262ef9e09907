#include "custody/checking/fork_detector.h"

#include "custody/talking/compare.h"

namespace tallyrun::custody {

void ForkDetector::tick(Instant now) {
  constexpr int kInquiriesPerTick = 16;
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
  int inquiries = 0;
  for (std::size_t seen = 0; seen < origins.size() && inquiries < kInquiriesPerTick; ++seen) {
    const MemberId origin = origins[turn_++ % origins.size()];
    if (const std::optional<MemberId> peer = whom_to_ask(origin, now)) {
      inquire(origin, *peer);
      ++inquiries;
    }
  }

  if (now < audit_at_) return;
  audit_at_ = now + context_.periods.background();
  const std::optional<MemberId> peer = context_.random_live_peer(random_, now);
  if (!peer) return;
  inquire(context_.origins[random_.below(context_.origins.size())], *peer);
  for (const auto& [origin, fork] : memory_.latest()) outbox_.send(*peer, fork);
}

std::optional<MemberId> ForkDetector::whom_to_ask(MemberId origin, Instant now) {
  if (memory_.latest().contains(origin)) return std::nullopt;
  if (origin == context_.self) return std::nullopt;
  if (replicator_.is_complete(origin) && !damaged_.contains(origin)) return std::nullopt;
  const bool is_gone = !context_.is_peer(origin) || !context_.carrier.is_live(origin, now);
  if (!is_gone && !replicator_.stuck(origin) && !damaged_.contains(origin)) return std::nullopt;
  return context_.random_live_peer(random_, now);
}

// Any block differs from a hash of zeros, so the peer answers with its seal.
void ForkDetector::inquire(MemberId origin, MemberId peer, std::optional<std::uint64_t> height) {
  outbox_.send(peer, ChainQuery{origin, height ? Landmark{*height}
                                               : Landmark::at(context_.archive.extent(origin).end)});
}

void ForkDetector::on_chain_query(MemberId peer, ChainReply reply) {
  const MemberId origin = reply.query.origin;
  reply.synced = context_.archive.extent(origin).durable.offset;
  reply.ends_below = context_.archive.extent(origin).end.height < reply.query.landmark.height;
  reply.floor = floors_.height(origin);
  ledger::Seal oldest = floors_.known(origin).seal;
  const std::map<MemberId, ledger::Seal>& ends = memory_.keeper().latest().ends;
  if (ends.contains(origin) && reply.query.landmark == Landmark{ends.at(origin).height})
    oldest = ends.at(origin);
  context_.run(
      context_.reads_of(origin),
      [&context = context_, origin, reply, oldest]() mutable -> std::optional<ChainReply> {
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
        if (!found) return;
        outbox_.send(peer, *found);
        const auto& [stream, landmark] = found->query;
        if (found->instead && landmark.hash != ledger::Digest{}) inquire(stream, peer, landmark.height);
      });
}

void ForkDetector::on_chain_reply(const ChainReply& reply) {
  if (reply.instead && reply.instead->origin == reply.query.origin) examine(*reply.instead);
}

void ForkDetector::give_up_damaged_end(MemberId origin) {
  context_.run(
      context_.reads_of(origin),
      [&archive = context_.archive, origin] {
        return Findings{.intact_until = before_damaged_end(archive, origin)};
      },
      std::bind_front(&ForkDetector::act_on, this, origin));
}

void ForkDetector::examine(const ledger::Seal& other) {
  // Of blocks that it does not hold, a node may still have a seal.
  std::vector<ledger::Seal> kept{floors_.known(other.origin).seal, floors_.stored(other.origin).seal};
  const auto& left_behind = memory_.keeper().latest().left_behind;
  if (left_behind.contains(other.origin)) kept.push_back(left_behind.at(other.origin));
  // The governors' floor may be an orphan.
  const ledger::Seal base =
      floors_.is_ordered(other.origin) ? ledger::Seal{} : floors_.stored(other.origin).seal;

  context_.run(
      context_.reads_of(other.origin),
      [&archive = context_.archive, roster = context_.roster, other, base, kept = std::move(kept),
       committed = commits_.record().of(other.origin).height]() -> Findings {
        if (!other.signed_by(roster->network, roster->keys_of(other.origin))) return {};
        const ledger::Tip end = archive.extent(other.origin).end;
        const auto held = seal_at(archive, roster->network, other.origin, std::min(other.height, end.height));
        // If its own block's key has been retired, no other member will believe it, but this one must know.
        // Unless that block is committed, it may as well be a thief's.
        if (held && held->incarnation == other.incarnation && Fork{*held, other}.is_contradiction() &&
            (held->height <= committed || held->signed_by(roster->network, roster->keys_of(other.origin))))
          return {Fork{*held, other}};
        for (const ledger::Seal& seal : kept) {
          if (Fork{seal, other}.is_proven(*roster)) return {Fork{seal, other}};
        }
        if (held && held->incarnation < other.incarnation && other.height <= committed)
          return {.replaced = Landmark{held->height, held->hash(roster->network)}};
        if (base.height > 0 && base.incarnation < other.incarnation && other.height <= base.height &&
            base.height <= committed)
          return {.replaced = Landmark{base.height, base.hash(roster->network)},
                  .trimmed_epoch = base.incarnation};
        // Damage at the end cannot be mended by those who hold another block in its place.
        if (other.height != end.height || end.height <= committed || other.hash(roster->network) == end.hash)
          return {};
        return {.intact_until = before_damaged_end(archive, other.origin)};
      },
      std::bind_front(&ForkDetector::act_on, this, other.origin));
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
      std::bind_front(&ForkDetector::act_on, this, floor.origin));
}

// This node holds `fork.one`, and the other block stands. Otherwise its own is only an orphan.
bool ForkDetector::is_fork(const Fork& fork) const {
  const MemberId origin = fork.one.origin;
  // The governors' floor may be an orphan itself. An origin saves only once its epoch block is committed.
  const bool has_gone_on = fork.one.incarnation > fork.other.incarnation && floors_.is_ordered(origin) &&
                           ledger::Position::at(context_.archive.extent(origin).end).has_hash();
  return !fork.spans_epochs() || fork.one.height <= commits_.decided(origin).height || has_gone_on;
}

void ForkDetector::act_on(MemberId origin, const Findings& findings, Instant now) {
  if (findings.fork)
    return is_fork(*findings.fork) ? record(*findings.fork, now) : branches_.drop_uncommitted(origin);
  if (findings.replaced)
    return branches_.on_replaced({origin, *findings.replaced, findings.trimmed_epoch}, now);
  if (!findings.intact_until || origin == context_.self) return;
  outbox_.alarm("damage",
                fmt::format("the damaged end of the stream of {} is not in a peer's history: giving it "
                            "up from batch {}, unless it has just been mended",
                            context_.name_of(origin), findings.intact_until->next_sequence));
  commits_.give_up_damage(origin, *findings.intact_until, now);
}

void ForkDetector::record(const Fork& fork, Instant now) {
  const MemberId origin = fork.one.origin;
  if (memory_.latest().contains(origin)) return;
  commits_.halt(memory_.change(now)[origin] = origin == context_.self ? confess(fork) : fork, now);
  outbox_.send(origin, fork);
  // They go on committing until they know.
  for (const MemberId voter : context_.other_voters) {
    if (voter != origin) outbox_.send(voter, memory_.latest().at(origin));
  }
}

// What convinces an origin may convince nobody else: a retired key, or two blocks of different heights. It
// then signs both for one height, so that every member halts.
Fork ForkDetector::confess(Fork fork) const {
  const ledger::SigningKey* key = context_.signing_key();
  if (key == nullptr || fork.is_proven(*context_.roster)) return fork;
  fork.other.height = fork.one.height;
  fork.other.incarnation = fork.one.incarnation;
  for (ledger::Seal* seal : {&fork.one, &fork.other})
    seal->signature = key->sign(seal->digest(context_.network));
  return fork;
}

}  // namespace tallyrun::custody
