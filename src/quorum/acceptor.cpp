#include "quorum/acceptor.h"

namespace tallyrun::quorum {

// Under another roster, one of the two will soon have the other's. A former voter answers too, since
// the asker may not know that the handover has ended.
bool Acceptor::is_for_this_voter(const Question& question) const {
  const Question& own = catch_up_.question();
  return question.configuration == own.configuration && question.streams == own.streams &&
         index_of(question.first) < own.streams;
}

void Acceptor::on_question(MemberId asker, const Question& question, Instant now) {
  if (question.prepare.member != asker || question.prepare.epoch == 0 || !is_for_this_voter(question)) return;
  voting_.grant(question.prepare, now);
  const Prepare& promised = voting_.promises().of(asker);
  if (promised == question.prepare) {
    waiting_[asker] = {question, question.wants_promise ? catch_up_.version() : 0};
    needed_ = std::max(needed_, waiting_[asker].version);
  } else if (promised.epoch >= question.prepare.epoch) {
    letters_.push_back({asker, Prepares{{promised}}});
  }
}

void Acceptor::on_query(MemberId asker, const PreparesQuery& query) {
  if (query.members.size() > Prepares::kCountMax) return;
  Prepares shown;
  for (const MemberId member : query.members) {
    if (const Prepare& promised = voting_.promises().of(member); promised.epoch > 0)
      shown.prepares.push_back(promised);
  }
  letters_.push_back({asker, std::move(shown)});
}

void Acceptor::poll(CatchUp::Ready& ready) {
  std::ranges::move(std::exchange(letters_, {}), std::back_inserter(ready.letters));
  if (!catch_up_.may_speak()) return;
  std::erase_if(waiting_, [&](const auto& entry) {
    const auto& [question, version] = entry.second;
    if (version > catch_up_.version_stored()) return false;
    if (is_for_this_voter(question) && voting_.promises().of(entry.first) == question.prepare)
      ready.letters.push_back({entry.first, answer(question, ready.lookups)});
    return true;
  });
}

Answer Acceptor::answer(const Question& question, std::vector<Lookup>& lookups) {
  const MemberId asker = question.prepare.member;
  Answer answer{.round = question.round,
                .epoch = catch_up_.epoch(),
                .last_start = voting_.last_start(),
                .handover = catch_up_.word(),
                .first = question.first,
                .has_locked_roster = catch_up_.host().has_locked_roster()};
  if (question.wants_hashes || question.wants_promise || answer.handover != Handover::Word{})
    voting_.share_starts(asker);
  std::size_t bytes = 0;
  for (std::size_t index = index_of(question.first);
       index < question.streams && bytes < Answer::kStreamBytesMax; ++index) {
    const MemberId origin = member_at(index);
    ledger::Tip tip = tip_to_name(origin, question.wants_hashes, lookups);
    // To name what nobody can fetch is to be silent. It answers instead as if it had lost those blocks.
    const std::optional<ledger::Tip> sound = catch_up_.before_lone_damage(origin);
    const bool names_less = sound && sound->height < tip.height && origin != asker;
    if (names_less) tip = *sound;
    bytes += varint_size(answer.heights.emplace_back(tip.height)) + sizeof(Standing);
    answer.standings.push_back(names_less ? Standing::kBehind : catch_up_.standing(origin));
    if (origin == asker && question.wants_promise) {
      answer.promise = catch_up_.promise(question.prepare);
      answer.tip = voting_.synced(asker).tip;
    }
    if (!question.wants_hashes) continue;
    answer.hashes.push_back(voting_.mac_with(asker, self_, answer.epoch, tip.hash));
    bytes += varint_size(answer.promised.emplace_back(voting_.promises().of(origin).epoch)) + sizeof(Mac);
  }
  return answer;
}

// Nobody can fetch what lies beyond the end of a closed stream.
ledger::Tip Acceptor::tip_to_name(MemberId origin, bool with_hash, std::vector<Lookup>& lookups) const {
  const ledger::Tip& synced = voting_.synced(origin).tip;
  const Height last = catch_up_.host().end_of(origin);
  if (synced.height <= last) return synced;
  if (!with_hash || last == 0) return {.height = last};
  if (const ledger::Tip* at_end = voting_.find(origin, last)) return *at_end;
  lookups.push_back({self_, origin, last});
  return synced;
}

}  // namespace tallyrun::quorum
