#include "custody/checking/fork_detector.h"

#include "custody/checking/compare.h"

namespace tallyrun::custody {
namespace {

constexpr int kInquiriesPerTick = 16;
// Whatever others ask, they cannot keep the disk busy.
constexpr int kReadsPerTick = 4 * kInquiriesPerTick;
// A peer's own inquiries, its answers to ours, and a few more.
constexpr int kMessagesPerTick = 2 * kInquiriesPerTick + 4;

}  // namespace

ForkDetector::ForkDetector(Context& context, const Keeper& keeper, Replicator& replicator, Fences& fences,
                           const Checkpoints& checkpoints, OnFork on_fork)
    : context_{context},
      keeper_{keeper},
      replicator_{replicator},
      fences_{fences},
      checkpoints_{checkpoints},
      on_fork_{std::move(on_fork)} {}

void ForkDetector::tick(Instant now) {
  reads_left_ = kReadsPerTick;
  letters_.clear();
  damaged_.clear();
  for (const store::Damage& damage : context_.archive.damage()) damaged_.insert(damage.origin);
  const std::vector<MemberId>& origins = context_.origins;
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
  const std::optional<MemberId> peer = context_.random_live_peer(now);
  if (!peer) return;
  inquire(origins[context_.random.below(origins.size())], *peer);
  for (const auto& [origin, fork] : keeper_.latest().forks)
    context_.carrier.send_message(*peer, encode(fork));
}

std::optional<MemberId> ForkDetector::whom_to_ask(MemberId origin, Instant now) {
  if (keeper_.latest().forks.contains(origin)) return std::nullopt;
  if (replicator_.is_complete(origin) && !damaged_.contains(origin)) return std::nullopt;
  if (fences_.is_silent(origin, now) || !context_.is_peer(origin)) return context_.random_live_peer(now);
  if (fences_.in_doubt(origin)) return origin;
  if (replicator_.stuck(origin) || damaged_.contains(origin)) return context_.random_live_peer(now);
  return std::nullopt;
}

// Any block differs from a mark of zero, so the peer answers with its seal.
void ForkDetector::inquire(MemberId origin, MemberId peer, std::uint64_t height) {
  const Landmark end = Landmark::at(context_.archive.extent(origin).end);
  context_.carrier.send_message(peer,
                                encode(ChainQuery{origin, height < end.height ? Landmark{height, 0} : end}));
}

bool ForkDetector::has_time_for(MemberId peer) { return ++letters_[peer] <= kMessagesPerTick; }

bool ForkDetector::may_read() { return reads_left_ > 0 && reads_left_-- > 0; }

void ForkDetector::on_chain_query(MemberId peer, const ChainQuery& query) {
  const MemberId origin = query.origin;
  if (!context_.roster->find_present_or_former(origin) || !may_read()) return;
  ChainReply reply{.query = query,
                   .synced = context_.archive.extent(origin).durable.offset,
                   .checkpoint = checkpoints_.of(origin).tip.height,
                   .promised = keeper_.stored().peer(origin).promised};
  context_.run(
      Executor::kReads,
      [&context = context_, origin, reply, oldest = checkpoints_.of(origin).seal]() mutable {
        const Landmark landmark = reply.query.landmark;
        const Comparison comparison = compare(context.archive, origin, landmark);
        reply.agrees = comparison == Comparison::kAgrees;
        if (comparison == Comparison::kDiffers) {
          reply.instead = seal_at(context.archive, context.network, origin, landmark.height);
        }
        // That block is damaged. A later one can still prove a fork, by its incarnation.
        const std::uint64_t last = context.archive.extent(origin).end.height;
        if (comparison == Comparison::kNotHeld && landmark.height < last)
          reply.instead = seal_at(context.archive, context.network, origin, last);
        if (!reply.agrees && !reply.instead && oldest.height >= landmark.height) reply.instead = oldest;
        return encode(reply);
      },
      [this, peer](Bytes message, Instant) { context_.carrier.send_message(peer, std::move(message)); });
}

void ForkDetector::on_chain_reply(MemberId peer, const ChainReply& reply, Instant now) {
  const MemberId origin = reply.query.origin;
  if (!context_.roster->find_present_or_former(origin)) return;
  fences_.on_chain_reply(peer, reply, now);
  if (reply.instead && reply.instead->origin == origin && may_read()) examine(*reply.instead);
  const bool is_disowned = peer == origin && fences_.in_doubt(origin) && !reply.agrees && !reply.instead;
  if (is_disowned && damaged_.contains(origin) && may_read()) give_up_damaged_end(origin);
}

// The origin has settled without it, and has no block at that height yet that would stand against it. Nobody
// can mend it, and the origin's next start would wait for it.
void ForkDetector::give_up_damaged_end(MemberId origin) {
  context_.run(
      Executor::kReads, [&archive = context_.archive, origin] { return before_damaged_end(archive, origin); },
      [this, origin](const std::optional<ledger::Tip>& intact_until, Instant now) {
        if (intact_until) give_up(origin, *intact_until, now);
      });
}

void ForkDetector::give_up(MemberId origin, const ledger::Tip& from, Instant now) {
  context_.alarm("fork",
                 fmt::format("the damaged end of the stream of {} is not in a peer's history: giving it "
                             "up from batch {}",
                             context_.name_of(origin), from.next_sequence));
  replicator_.cut(origin, from, now);
}

void ForkDetector::examine(const ledger::Seal& other) {
  using Findings = std::pair<std::optional<Fork>, std::optional<ledger::Tip>>;
  context_.run(
      Executor::kReads,
      [&archive = context_.archive, roster = context_.roster, other,
       oldest = checkpoints_.of(other.origin).seal] {
        // Of the last block that was trimmed, the checkpoint has kept the seal.
        if (const Fork fork{oldest, other}; oldest.height == other.height && fork.is_proven(*roster))
          return Findings{fork, std::nullopt};
        return Findings{find_fork(archive, *roster, other), before_stray_damage(archive, *roster, other)};
      },
      [this, origin = other.origin](const Findings& findings, Instant now) {
        const auto& [fork, intact_until] = findings;
        if (fork) return on_fork_(*fork, now);
        if (intact_until && origin != context_.self) give_up(origin, *intact_until, now);
      });
}

}  // namespace tallyrun::custody
