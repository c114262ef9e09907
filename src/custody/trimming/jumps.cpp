#include "custody/trimming/jumps.h"

namespace tallyrun::custody {

using Finding = GapReply::Finding;

namespace {

bool may_hold(const GapReply::Answer& answer) {
  return answer.finding == Finding::kNotTrimmed || answer.finding == Finding::kCouldTrim;
}

}  // namespace

Jumps::Jumps(Context& context, Keeper& keeper, const Ages& ages, const Clearance& clearance,
             Checkpoints& checkpoints)
    : context_{context}, keeper_{keeper}, ages_{ages}, clearance_{clearance}, checkpoints_{checkpoints} {}

// A node whose memory is old or gone cannot tell how much of each stream it once had. Nor can one whose own
// stream has forked, since no start of it finds out whether its disk is old. One that has joined a running
// network cannot tell how much was trimmed before it came; it has no counter until it first settles.
bool Jumps::doubts_all_replicas() const {
  const Memory& memory = keeper_.latest();
  return memory.recovering || memory.forks.contains(context_.self) ||
         (memory.counter == 0 && !context_.roster->chain().front()->find(context_.self));
}

void Jumps::poll() {
  if (doubts_all_replicas() && keeper_.latest().replicas_in_doubt.size() < context_.origins.size())
    keeper_.change(kNever).replicas_in_doubt.insert(context_.origins.begin(), context_.origins.end());
}

// The doubt ends when the origin, in service, says that it has trimmed nothing that this node lacks.
void Jumps::on_note(MemberId peer, const Note& note) {
  if (doubts_all_replicas() || note.claim || !keeper_.latest().replicas_in_doubt.contains(peer)) return;
  if (note.checkpoint <= context_.archive.extent(peer).durable.height)
    keeper_.change(kNever).replicas_in_doubt.erase(peer);
}

// The first byte that this node would have to fetch. If it has lost the checkpoint at which its copy begins,
// that counts as the byte before.
std::optional<Offset> Jumps::first_missing(MemberId origin) const {
  const store::Extent extent = context_.archive.extent(origin);
  const ledger::Tip& stored = checkpoints_.of(origin).tip;
  const bool is_moving_on =
      checkpoints_.height_known(origin) > stored.height || stored.offset > extent.end.offset;
  if (is_moving_on || keeper_.latest().forks.contains(origin)) return std::nullopt;
  if (stored.offset < extent.begin.offset) return extent.begin.offset - 1;
  Offset first = extent.end.offset;
  for (const store::Damage& damage : damage_) {
    if (damage.origin == origin) first = std::min(first, std::max(damage.range.begin, stored.offset));
  }
  return first;
}

bool Jumps::may_have_missed(MemberId origin) const {
  return doubts_all_replicas() || keeper_.latest().replicas_in_doubt.contains(origin) ||
         has_lost_part_of(origin);
}

bool Jumps::has_lost_part_of(MemberId origin) const {
  const store::Extent extent = context_.archive.extent(origin);
  return extent.end.height < ages_.height_reached(origin) ||
         checkpoints_.of(origin).tip.offset < extent.begin.offset ||
         std::any_of(damage_.begin(), damage_.end(), [&](const auto& it) { return it.origin == origin; });
}

GapReply::Answer Jumps::answer(MemberId origin, Offset from) const {
  const ledger::Checkpoint& checkpoint = checkpoints_.of(origin);
  if (checkpoint.tip.offset > from) return {from, Finding::kTrimmed, checkpoint.digest(context_.network)};
  const store::Extent extent = context_.archive.extent(origin);
  const auto covers_gap = [&](const store::Damage& it) {
    return it.origin == origin && it.range.begin <= from && from < it.range.end;
  };
  const bool holds = extent.begin.offset <= from && from < extent.end.offset &&
                     std::none_of(damage_.begin(), damage_.end(), covers_gap);
  if (const ledger::Checkpoint* due = clearance_.due(origin);
      holds && due != nullptr && due->tip.offset > from)
    return {from, Finding::kCouldTrim, due->digest(context_.network)};
  // A liar can make every member doubt its disk. If they all said so, each would take its word for a trim.
  const bool cannot_say =
      !holds && (keeper_.latest().doubt_is_unproven ? has_lost_part_of(origin) : may_have_missed(origin));
  return {from, cannot_say ? Finding::kCannotSay : Finding::kNotTrimmed};
}

void Jumps::on_query(MemberId peer, const GapQuery& query) {
  GapReply reply;
  for (const auto& [origin, from] : query.gaps) {
    reply.answers[origin] = answer(origin, from);
    if (reply.answers.size() == GapReply::kStreamsMax || origin == query.gaps.rbegin()->first)
      context_.carrier.send_message(peer, encode(std::exchange(reply, {})));
  }
}

void Jumps::on_reply(MemberId peer, const GapReply& reply) {
  for (const auto& [origin, answer] : reply.answers) {
    const auto gap = gaps_.find(origin);
    if (gap != gaps_.end() && gap->second.from == answer.from) gap->second.answers[peer] = answer;
  }
}

void Jumps::tick(Instant now) {
  damage_ = context_.archive.damage();
  // Asking that leads nowhere ends after a while, so that other streams get their turn.
  std::erase_if(gaps_, [&](const auto& entry) {
    const auto& [origin, gap] = entry;
    if (first_missing(origin) != gap.from) return true;
    const bool is_overdue = now - gap.found_at > 2 * context_.periods.lease();
    if (is_overdue) complain(origin, gap);
    return is_overdue;
  });
  for (const auto& [origin, gap] : gaps_) {
    // By lot, since a liar may name a checkpoint and never hand it over.
    if (const std::vector<MemberId> holders = sources(origin, gap, now); !holders.empty())
      checkpoints_.fetch(origin, holders[context_.random.below(holders.size())], now);
  }
  if (now < ask_at_) return;
  open_gaps(now);
  if (gaps_.empty()) return;
  ask_at_ = now + context_.periods.exchange();
  for (const MemberId peer : context_.peers) ask(peer);
}

void Jumps::complain(MemberId origin, const Gap& gap) {
  std::vector<MemberId> others = context_.peers;
  std::erase_if(others, [&](MemberId peer) {
    const auto found = gap.answers.find(peer);
    return found != gap.answers.end() && !may_hold(found->second);
  });
  context_.warn("jump",
                fmt::format("{} has signed a checkpoint past byte {} of its stream, which this node lacks, "
                            "but too few members have trimmed there{}{}",
                            context_.name_of(origin), gap.from,
                            others.empty() ? "" : "; not so, or silent: ", context_.names_of(others)));
}

void Jumps::open_gaps(Instant now) {
  const std::vector<MemberId>& origins = context_.origins;
  for (std::size_t seen = 0; seen < origins.size() && gaps_.size() < GapQuery::kStreamsMax; ++seen) {
    const MemberId origin = origins[turn_++ % origins.size()];
    const std::optional<Offset> from = first_missing(origin);
    if (from && *from < clearance_.proposed(origin).offset) gaps_.try_emplace(origin, Gap{*from, now});
  }
}

void Jumps::ask(MemberId peer) {
  GapQuery query;
  for (const auto& [origin, gap] : gaps_) query.gaps[origin] = gap.from;
  context_.carrier.send_message(peer, encode(query));
}

// The members that have trimmed at a checkpoint to which this node may jump.
std::vector<MemberId> Jumps::sources(MemberId origin, const Gap& gap, Instant now) const {
  const bool is_cut_off = is_out_of_reach(origin, gap, now);
  std::map<ledger::Digest, std::vector<MemberId>> holders;
  for (const auto& [peer, answer] : gap.answers) {
    const bool stands_for_it =
        answer.finding == Finding::kTrimmed || (answer.finding == Finding::kCouldTrim && is_cut_off);
    if (stands_for_it && context_.is_peer(peer)) holders[answer.checkpoint].push_back(peer);
  }
  const auto words = [&](const std::vector<MemberId>& members) {
    return members.size() - std::count(members.begin(), members.end(), origin) + context_.is_peer(origin);
  };
  std::size_t needed = context_.weak_quorum();
  // A hostile origin can have each honest member trim at another checkpoint, so that its friends are the
  // largest group. So the largest counts only if few members have trimmed at all.
  std::vector<MemberId> all;
  for (const auto& [checkpoint, members] : holders) all.insert(all.end(), members.begin(), members.end());
  if (words(all) < 2 * needed - 1 && is_beyond_recovery(origin, gap, now)) {
    std::size_t most = 0;
    for (const auto& [checkpoint, members] : holders) most = std::max(most, words(members));
    needed = std::min(needed, most);
  }
  std::vector<MemberId> sources;
  for (const auto& [checkpoint, members] : holders) {
    if (words(members) >= needed) sources.insert(sources.end(), members.begin(), members.end());
  }
  std::erase_if(sources,
                [&](MemberId member) { return gap.answers.at(member).finding != Finding::kTrimmed; });
  return sources;
}

// Bytes come only from neighbours, and in a large network those are a few hubs. The other holders would wait
// for this node's confirmation for ever, and this node for their trimming.
bool Jumps::is_out_of_reach(MemberId origin, const Gap& gap, Instant now) const {
  const auto could_serve = [&](const auto& entry) {
    return entry.second.finding == Finding::kCouldTrim && context_.carrier.is_neighbour(entry.first, now);
  };
  return now - gap.found_at >= context_.periods.lease() && std::ranges::none_of(gap.answers, could_serve) &&
         (may_have_missed(origin) || clearance_.has_nothing_to_keep(origin));
}

// The second rule. A short rewind can go unnoticed, so a node that knows of no loss gives in too, once that
// drops nothing early, if the network is too small to bear a liar. In a larger one, a liar could make all
// others doubt their disks. Only one that does know does without members that have been silent for a lease.
bool Jumps::is_beyond_recovery(MemberId origin, const Gap& gap, Instant now) const {
  const bool knows = may_have_missed(origin);
  constexpr std::size_t kMembersToBearALiar = 4;
  bool gives_in = context_.roster->members.size() < kMembersToBearALiar;
  if (!knows && !(gives_in && clearance_.has_nothing_to_keep(origin))) return false;
  const bool may_do_without = knows && now - gap.found_at >= context_.periods.lease() &&
                              gap.answers.size() >= context_.majority_peers();
  return std::all_of(context_.peers.begin(), context_.peers.end(), [&](MemberId peer) {
    const auto found = gap.answers.find(peer);
    if (found == gap.answers.end()) return may_do_without && !context_.carrier.is_live(peer, now);
    return !may_hold(found->second);
  });
}

void Jumps::on_checkpoint(const ledger::Checkpoint& checkpoint, Instant now) {
  const MemberId origin = checkpoint.origin;
  const auto found = gaps_.find(origin);
  if (found == gaps_.end()) return;
  const Gap& gap = found->second;
  if (first_missing(origin) != gap.from || checkpoint.tip.offset <= gap.from) return;
  const std::vector<MemberId> holders = sources(origin, gap, now);
  const ledger::Digest digest = checkpoint.digest(context_.network);
  const auto has_named_it = [&](MemberId holder) { return gap.answers.at(holder).checkpoint == digest; };
  if (std::none_of(holders.begin(), holders.end(), has_named_it)) return;

  const ledger::Tip end = context_.archive.extent(origin).end;
  const ledger::Tip& tip = checkpoint.tip;
  if (tip.offset > end.offset && (tip.height <= end.height || tip.next_sequence <= end.next_sequence)) {
    context_.alarm(
        "jump",
        fmt::format(
            "the others have trimmed the stream of {} at a point that cannot follow this node's copy: "
            "that is of another history, and the replicas should be wiped",
            context_.name_of(origin)));
    ask_at_ = now + context_.periods.lease();
    gaps_.erase(found);
    return;
  }
  if (end.height > 0 && !may_have_missed(origin)) {
    context_.alarm("jump",
                   fmt::format("the others have trimmed the stream of {} before batch {}, but this node "
                               "knows of no loss: what it delivered before batch {} cannot be compared "
                               "with their history any more",
                               context_.name_of(origin), tip.next_sequence, end.next_sequence));
  }
  // Its source may have been rewound too, and then one jump is not enough.
  keeper_.change(now).replicas_in_doubt.insert(origin);
  checkpoints_.add(checkpoint, now);
  gaps_.erase(found);
}

}  // namespace tallyrun::custody
