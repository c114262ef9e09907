#include "custody/checking/remote_damage.h"

namespace tallyrun::custody {

// And for no cause that is reported otherwise.
bool RemoteDamage::stands_still(MemberId origin, Instant now) const {
  const Feed::Stream stream = feed_.stream(origin);
  return !stream.end && !stream.has_stopped() && !stream.refused && !replicator_.is_underway(origin, now) &&
         floors_.height(origin) <= replicator_.taken(origin).height;
}

RemoteDamage::Gap& RemoteDamage::gap_of(MemberId origin, Instant now) {
  return gaps_.try_emplace(origin, Gap{replicator_.taken(origin), now, now + context_.periods.exchange()})
      .first->second;
}

void RemoteDamage::on_chain_reply(MemberId peer, const ChainReply& reply, Instant now) {
  const auto& [origin, landmark] = reply.query;
  if (origin == context_.self || !context_.is_peer(peer)) return;
  const bool holds_more = reply.synced > replicator_.taken(origin).offset;
  if (!holds_more && !gaps_.contains(origin)) return;
  Gap& gap = gap_of(origin, now);
  gap.is_named |= holds_more;
  if (holds_more) gap.ask_at = std::min(gap.ask_at, now + context_.periods.lease());
  if (landmark != Landmark{gap.after.height + 1}) return;
  // For a damaged block, a peer shows the seal of its last, if that is intact.
  const bool is_shown = reply.instead && reply.instead->height <= landmark.height;
  if (!holds_more || reply.ends_below || is_shown || reply.floor >= landmark.height) {
    gap.damaged_at.erase(peer);
    // To show it costs a read, and it may be long in coming.
    if (is_shown && gap.drawn == peer && gap.damaged_at.empty())
      gap.ask_at = std::max(gap.ask_at, now + context_.periods.lease());
  } else if (gap.damaged_at.insert(peer).second && gap.damaged_at.size() == 1) {
    gap.ask_at = gap.damaged_since = now;
  }
  if (gap.drawn == peer) gap.drawn.reset();
}

void RemoteDamage::tick(Instant now) {
  std::erase_if(gaps_, [&](const auto& entry) {
    const auto& [origin, gap] = entry;
    const bool is_over = gap.after != replicator_.taken(origin) || !stands_still(origin, now) ||
                         !(gap.is_named || feed_.stream(origin).is_behind());
    if (is_over && feed_.stream(origin).damaged_elsewhere)
      feed_.set(origin, &Feed::Stream::damaged_elsewhere, std::nullopt);
    return is_over;
  });
  for (const MemberId origin : context_.origins) {
    if (feed_.stream(origin).is_behind() && stands_still(origin, now)) gap_of(origin, now);
  }
  for (const auto& [origin, gap] : gaps_) report(origin, gap, now);
  // One in a tick, however many a liar makes up.
  const auto next = std::ranges::min_element(gaps_, {}, [](const auto& it) { return it.second.ask_at; });
  if (next != gaps_.end() && next->second.ask_at <= now) ask(next->first, next->second, now);
}

void RemoteDamage::ask(MemberId origin, Gap& gap, Instant now) {
  const ChainQuery query{origin, Landmark{gap.after.height + 1}};
  if (gap.damaged_at.empty()) {
    // Ever less often, since there may be no such block.
    gap.ask_at = now + (now - gap.since) / 4;
    gap.drawn = context_.random_live_peer(random_, now);
    if (gap.drawn) outbox_.send(*gap.drawn, query);
    return;
  }
  gap.ask_at = now + context_.periods.lease();
  for (const MemberId peer : context_.peers) {
    if (peer == origin || context_.is_voter(peer)) outbox_.send(peer, query);
  }
}

// Not before the holders have had time to mend it. A third of three voters is one, who may be lying. Readers
// must hear of it all the same, since an origin with a damaged log may not get far enough to answer.
std::optional<StreamFault::Kind> RemoteDamage::judge(MemberId origin, const Gap& gap, Instant now) const {
  if (gap.damaged_at.empty() || gap.damaged_since >= now - context_.periods.lease()) return std::nullopt;
  const auto voters =
      std::ranges::count_if(gap.damaged_at, [&](MemberId it) { return context_.is_voter(it); });
  if (std::cmp_greater_equal(voters, context_.roster->weak_quorum())) return StreamFault::Kind::kIncomplete;
  if (gap.damaged_at.contains(origin) || 3 * voters >= std::ranges::distance(context_.roster->voters()))
    return StreamFault::Kind::kStalled;
  return std::nullopt;
}

void RemoteDamage::report(MemberId origin, const Gap& gap, Instant now) {
  const std::optional<StreamFault::Kind> kind = judge(origin, gap, now);
  const std::optional<Feed::Stream::Stop> told = feed_.stream(origin).damaged_elsewhere;
  if (told ? kind == told->kind : !kind) return;
  if (!kind) return feed_.set(origin, &Feed::Stream::damaged_elsewhere, std::nullopt);
  const std::string name = context_.name_of(origin);
  const std::string holders = context_.names_of(std::vector(gap.damaged_at.begin(), gap.damaged_at.end()));
  std::string text = kind == StreamFault::Kind::kIncomplete
                         ? fmt::format(
                               "the stream of {} stops before batch {}: that is damaged at {}, and no member "
                               "has supplied it yet; if "
                               "none has it, the governors can give it up with `tallyrun roster floor`, at "
                               "one of those nodes",
                               name, gap.after.next_sequence, holders)
                         : fmt::format(
                               "the stream of {} is stalled before batch {}; only the word of {} says that "
                               "there is one, and "
                               "the log there should say more",
                               name, gap.after.next_sequence, holders);
  outbox_.alarm("damage", origin, text);
  feed_.set(origin, &Feed::Stream::damaged_elsewhere,
            Feed::Stream::Stop{*kind, gap.after.next_sequence, std::move(text)});
}

}  // namespace tallyrun::custody
