#include "custody/checking/forked_streams.h"

#include "quorum/counting.h"

namespace tallyrun::custody {

void ForkedStreams::on_reply(MemberId peer, const BranchReply& reply, Instant now) {
  const auto survey = surveys_.find(reply.query.origin);
  if (survey == surveys_.end()) return;
  if (context_.is_voter(peer)) survey->second.answers[peer] = {reply.committed, now};
  const std::optional<ledger::Tip>& end = survey->second.wanted_end;
  if (!end || reply.query.landmark != Landmark{end->height}) return;
  // Until it has the close, it keeps the votes that a liar could yet complete.
  if (0 < reply.roster_version && reply.roster_version < context_.roster->version) return;
  const bool holds_end = reply.instead && reply.instead->hash(context_.network) == end->hash;
  if (holds_end || reply.committed <= committed_here(survey->first)) survey->second.consents.insert(peer);
}

void ForkedStreams::tick(Instant now) {
  for (const auto& [origin, fork] : keeper_.latest().forks) {
    // The origin's own log is evidence, and a halted copy takes nothing more.
    const bool is_fetched = origin != context_.self && !commits_.is_halted(origin) &&
                            context_.roster->find_present_or_former(origin) != nullptr;
    if (is_fetched) {
      follow(origin, surveys_.try_emplace(origin, Survey{.moved_at = now}).first->second, now);
    } else {
      surveys_.erase(origin);
    }
    const bool has_all = !is_fetched || has_all_commits(origin, surveys_.at(origin), now);
    if (has_all != feed_.stream(origin).has_all_commits)
      feed_.set(origin, &Feed::Stream::has_all_commits, has_all);
  }
}

// Blocks beyond the commits would draw votes, and so more commits. Only the governors may ask for that.
void ForkedStreams::follow(MemberId origin, Survey& survey, Instant now) {
  std::erase_if(survey.answers, [&](const auto& it) { return !context_.is_voter(it.first); });
  survey.unheard_in_touch = std::ranges::count_if(context_.other_voters, [&](MemberId voter) {
    return !survey.answers.contains(voter) && context_.carrier.is_live(voter, now);
  });
  const ledger::StreamEnd* closed = context_.end_of(origin);
  const Offset due = closed != nullptr ? closed->tip.offset : committed_elsewhere(origin, survey);
  replicator_.set_limit(origin, std::max(due, committed_here(origin)), now);
  if (survey.own != committed_here(origin) || survey.due < due || replicator_.is_underway(origin, now))
    survey.moved_at = now;
  survey.own = committed_here(origin);
  survey.due = std::max(survey.due, due);

  if (now < survey.ask_at) return;
  survey.ask_at = now + context_.periods.exchange();
  ask(origin, survey, now);
}

void ForkedStreams::ask(MemberId origin, const Survey& survey, Instant now) {
  // Any block differs from a hash of zeros, so whoever has one there answers with its seal.
  for (const MemberId peer : context_.awaited) {
    if (survey.wanted_end && !survey.consents.contains(peer))
      outbox_.send(peer, BranchQuery{origin, Landmark{survey.wanted_end->height}});
  }
  const bool is_settled = has_all_commits(origin, survey, now) && !may_lack_commits(origin) &&
                          !(context_.roster->order_from && has_unshared_commits(origin, survey));
  if (is_settled) return;
  const BranchQuery query{origin, Landmark::at(commits_.voting().synced(origin).tip)};
  for (const MemberId voter : context_.other_voters) outbox_.send(voter, query);
}

bool ForkedStreams::may_change_sides(MemberId origin) {
  const auto found = surveys_.find(origin);
  if (found == surveys_.end()) return false;
  Survey& survey = found->second;
  const ledger::Tip end = context_.last_tip_of(origin);
  if (std::exchange(survey.wanted_end, end) != end) survey.consents.clear();
  return std::ranges::all_of(context_.awaited, [&](MemberId it) { return survey.consents.contains(it); });
}

// The voters learn of a fork within an exchange, and their last votes arrive. So only later answers are
// final. Nobody answers a removed member.
bool ForkedStreams::has_all_commits(MemberId origin, const Survey& survey, Instant now) const {
  if (context_.roster->find(context_.self) == nullptr) return true;
  const auto is_final = [&](const auto& it) {
    return it.first != origin && it.second.at >= survey.moved_at + context_.periods.exchange();
  };
  const std::size_t others = context_.other_voters.size() - (context_.is_voter(origin) ? 1 : 0);
  const bool may_commit_end = committed_here(origin) < context_.last_tip_of(origin).offset &&
                              now - survey.moved_at < 2 * context_.periods.lease();
  return std::cmp_greater_equal(std::ranges::count_if(survey.answers, is_final),
                                std::min(context_.quorum_peers, others)) &&
         !lacks_commits(origin) && !may_commit_end;
}

// A weak quorum cannot be lying. Fewer are refuted only by voters that would remember their votes, and the
// origin may have voted for anything.
bool ForkedStreams::lacks_commits(MemberId origin) const {
  const auto survey = surveys_.find(origin);
  if (survey == surveys_.end()) return false;
  const Offset own = committed_here(origin);
  if (own < committed_elsewhere(origin, survey->second)) return true;
  const std::map<MemberId, Answer>& answers = survey->second.answers;
  const auto is_ahead = [&](MemberId voter) {
    return voter != origin && answers.contains(voter) &&
           within_end(origin, answers.at(voter).committed) > own;
  };
  const auto may_have_voted = [&](MemberId voter) {
    if (voter == context_.self) return catch_up_.standing(origin) < quorum::Standing::kIntact;
    return voter == origin || is_ahead(voter) || !answers.contains(voter) ||
           !catch_up_.lag().is_intact(voter, origin);
  };
  const quorum::Configuration& configuration = commits_.configuration();
  return std::ranges::any_of(configuration.voters, is_ahead) &&
         std::cmp_greater_equal(std::ranges::count_if(configuration.voters, may_have_voted),
                                configuration.quorum);
}

// A voter that is away counts against it only as far as a commit may have passed all the others by.
bool ForkedStreams::may_lack_commits(MemberId origin) const {
  const auto survey = surveys_.find(origin);
  if (survey == surveys_.end()) return true;
  const std::map<MemberId, Answer>& answers = survey->second.answers;
  const std::size_t ahead = std::ranges::count_if(answers, [&](const auto& it) {
    return within_end(origin, it.second.committed) > committed_here(origin);
  });
  const std::size_t unheard =
      std::ranges::count_if(context_.other_voters, [&](MemberId it) { return !answers.contains(it); });
  return ahead + survey->second.unheard_in_touch >=
             std::max<std::size_t>(commits_.weak_quorum_of_others(), 1) ||
         ahead + unheard >= commits_.configuration().quorum;
}

bool ForkedStreams::has_unshared_commits(MemberId origin, const Survey& survey) const {
  const auto has_as_much = [&](MemberId voter) {
    const auto answer = survey.answers.find(voter);
    return voter == context_.self ||
           (answer != survey.answers.end() ? answer->second.committed : 0) >= commits_.decided(origin).offset;
  };
  const quorum::Configuration& configuration = commits_.configuration();
  return std::cmp_less(std::ranges::count_if(configuration.voters, has_as_much), configuration.quorum);
}

std::vector<MemberId> ForkedStreams::with_unshared_commits() const {
  std::vector<MemberId> origins;
  for (const auto& [origin, survey] : surveys_) {
    if (has_unshared_commits(origin, survey)) origins.push_back(origin);
  }
  return origins;
}

// Nobody votes on what lies below a floor.
Offset ForkedStreams::committed_here(MemberId origin) const {
  return std::max(commits_.point(origin).offset, context_.archive.extent(origin).whole_from().offset);
}

Offset ForkedStreams::committed_elsewhere(MemberId origin, const Survey& survey) const {
  std::vector<Offset> points;
  const bool is_presumed = commits_.voting().presumes_word_of(origin);
  for (const auto& [voter, answer] : survey.answers) {
    if (voter != origin || !is_presumed) points.push_back(answer.committed);
  }
  if (is_presumed) points.push_back(UINT64_MAX);
  return within_end(origin, quorum::reached_by(commits_.weak_quorum_of_others(), std::move(points)));
}

Offset ForkedStreams::within_end(MemberId origin, Offset offset) const {
  const ledger::StreamEnd* closed = context_.end_of(origin);
  return closed != nullptr ? std::min(offset, closed->tip.offset) : offset;
}

}  // namespace tallyrun::custody
