#include "quorum/inquiry.h"

namespace tallyrun::quorum {

void Inquiry::begin(const Question& question, const std::vector<MemberId>& voters) {
  question_ = question;
  for (const MemberId voter : std::exchange(voters_, voters)) sources_[voter].is_asked = false;
  std::erase(voters_, question.prepare.member);
  promises_.clear();
  for (const MemberId voter : voters_) ask_again(voter);
}

void Inquiry::schedule(Source& source, Instant at) {
  source.ask_at = at;
  due_ = std::min(due_, at);
}

void Inquiry::on_heard(MemberId voter, Instant now) {
  Source& source = sources_[voter];
  if (now - std::exchange(source.heard_at, now) > pace_.lease) schedule(source, now);
}

bool Inquiry::is_in_touch(MemberId voter, Instant now) const {
  const Source& source = sources_.of(voter);
  return now - source.heard_at <= pace_.lease && now - source.answered_at <= 2 * pace_.lease;
}

void Inquiry::ask_again(MemberId voter) {
  Source& source = sources_[voter];
  source = {.heard_at = source.heard_at, .answered_at = source.answered_at};
  promises_.erase(voter);
  schedule(source, kLongAgo);
}

bool Inquiry::awaits(MemberId voter, const Answer& answer) const {
  const Source& source = sources_.of(voter);
  const std::size_t count = answer.heights.size();
  const bool is_whole = answer.standings.size() == count && answer.promised.size() == answer.hashes.size() &&
                        (answer.hashes.empty() || answer.hashes.size() == count);
  const bool has_own_stream = index_of(question_.prepare.member) - index_of(answer.first) < count;
  return source.is_asked && answer.round == question_.round && answer.first == source.next && is_whole &&
         count > 0 && index_of(answer.first) + count <= question_.streams &&
         (answer.promise ? answer.tip.has_value() : !has_own_stream || promises_.contains(voter));
}

void Inquiry::on_answer(MemberId voter, const Answer& answer, bool is_catching_up, Instant now) {
  if (answer.promise) promises_[voter] = *answer.promise;
  Source& source = sources_[voter];
  source.is_asked = false;
  source.answered_at = now;
  source.next = member_at((index_of(answer.first) + answer.heights.size()) % question_.streams);
  if (source.next != MemberId{}) return schedule(source, now);
  source.pause =
      is_catching_up ? std::min(std::max(2 * source.pause, pace_.retry / 2), pace_.lease) : pace_.lease;
  schedule(source, now + source.pause);
}

void Inquiry::poll(bool wants_promises, bool wants_hashes, Instant now, std::vector<Letter>& letters) {
  if (now < due_) return;
  due_ = kNever;
  for (const MemberId voter : voters_) {
    Source& source = sources_[voter];
    if (now - source.heard_at > pace_.lease) continue;
    if (now >= source.ask_at) {
      Question question = question_;
      question.first = source.next;
      question.wants_promise = wants_promises || !promises_.contains(voter);
      question.wants_hashes = wants_hashes;
      letters.push_back({voter, question});
      source.is_asked = true;
      source.ask_at = now + pace_.retry;
    }
    due_ = std::min(due_, source.ask_at);
  }
}

}  // namespace tallyrun::quorum
