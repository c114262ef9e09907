#include "custody/checking/witness.h"

#include "custody/checking/compare.h"

namespace tallyrun::custody {
namespace {

constexpr int kInquiriesPerTick = 16;
// Whatever others ask, they cannot keep the disk busy.
constexpr int kReadsPerTick = 4 * kInquiriesPerTick;
// A peer's own inquiries, its answers to ours, and a few more.
constexpr int kLettersPerTick = 2 * kInquiriesPerTick + 4;

}  // namespace

Witness::Witness(Context& context, const Keeper& keeper, Receiver& receiver, Fences& fences,
                 const Checkpoints& checkpoints, OnFork on_fork)
    : context_{context},
      keeper_{keeper},
      receiver_{receiver},
      fences_{fences},
      checkpoints_{checkpoints},
      on_fork_{std::move(on_fork)} {}

void Witness::tick(Instant now) {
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
    context_.multicast.send_message(*peer, encode(fork));
}

std::optional<MemberId> Witness::whom_to_ask(MemberId origin, Instant now) {
  if (keeper_.latest().forks.contains(origin)) return std::nullopt;
  if (receiver_.is_complete(origin) && !damaged_.contains(origin)) return std::nullopt;
  if (fences_.is_silent(origin, now) || !context_.is_peer(origin)) return context_.random_live_peer(now);
  if (fences_.in_doubt(origin)) return origin;
  if (receiver_.stuck(origin) || damaged_.contains(origin)) return context_.random_live_peer(now);
  return std::nullopt;
}

// Any block differs from a mark of zero, so the peer answers with its seal.
void Witness::inquire(MemberId origin, MemberId peer, std::uint64_t height) {
  const Landmark end = Landmark::at(context_.archive.extent(origin).end);
  context_.multicast.send_message(peer,
                                  encode(Inquiry{origin, height < end.height ? Landmark{height, 0} : end}));
}

bool Witness::has_time_for(MemberId peer) { return ++letters_[peer] <= kLettersPerTick; }

bool Witness::may_read() { return reads_left_ > 0 && reads_left_-- > 0; }

void Witness::on_inquiry(MemberId peer, const Inquiry& inquiry) {
  const MemberId origin = inquiry.origin;
  if (!context_.roster->find_present_or_former(origin) || !may_read()) return;
  Testimony testimony{.inquiry = inquiry,
                      .synced = context_.archive.extent(origin).durable.offset,
                      .checkpoint = checkpoints_.of(origin).tip.height,
                      .promised = keeper_.stored().peer(origin).promised};
  context_.run(
      Lane::kReads,
      [&context = context_, origin, testimony, oldest = checkpoints_.of(origin).seal]() mutable {
        const Landmark landmark = testimony.inquiry.landmark;
        const Comparison comparison = compare(context.archive, origin, landmark);
        testimony.agrees = comparison == Comparison::kAgrees;
        if (comparison == Comparison::kDiffers) {
          testimony.instead = seal_at(context.archive, context.network, origin, landmark.height);
        }
        // That block is damaged. A later one can still prove a fork, by its incarnation.
        const std::uint64_t last = context.archive.extent(origin).end.height;
        if (comparison == Comparison::kNotHeld && landmark.height < last)
          testimony.instead = seal_at(context.archive, context.network, origin, last);
        if (!testimony.agrees && !testimony.instead && oldest.height >= landmark.height)
          testimony.instead = oldest;
        return encode(testimony);
      },
      [this, peer](Bytes letter, Instant) { context_.multicast.send_message(peer, std::move(letter)); });
}

void Witness::on_testimony(MemberId peer, const Testimony& testimony, Instant now) {
  const MemberId origin = testimony.inquiry.origin;
  if (!context_.roster->find_present_or_former(origin)) return;
  fences_.on_testimony(peer, testimony, now);
  if (testimony.instead && testimony.instead->origin == origin && may_read()) examine(*testimony.instead);
  const bool is_disowned =
      peer == origin && fences_.in_doubt(origin) && !testimony.agrees && !testimony.instead;
  if (is_disowned && damaged_.contains(origin) && may_read()) give_up_damaged_end(origin);
}

// The origin has settled without it, and has no block at that height yet that would stand against it. Nobody
// can mend it, and the origin's next start would wait for it.
void Witness::give_up_damaged_end(MemberId origin) {
  context_.run(
      Lane::kReads, [&archive = context_.archive, origin] { return before_damaged_end(archive, origin); },
      [this, origin](const std::optional<ledger::Tip>& intact_until, Instant now) {
        if (intact_until) give_up(origin, *intact_until, now);
      });
}

void Witness::give_up(MemberId origin, const ledger::Tip& from, Instant now) {
  context_.alarm("fork",
                 fmt::format("the damaged end of the stream of {} is not in a peer's history: giving it "
                             "up from batch {}",
                             context_.name_of(origin), from.next_sequence));
  receiver_.cut(origin, from, now);
}

void Witness::examine(const ledger::Seal& other) {
  using Findings = std::pair<std::optional<Fork>, std::optional<ledger::Tip>>;
  context_.run(
      Lane::kReads,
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
