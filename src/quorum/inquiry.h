// When a node asks each voter, and which answers it takes. It asks only those that it hears, one part of the
// answer at a time, so a thousand nodes that start together flood nobody.
#pragma once

#include "quorum/answer.h"

namespace tallyrun::quorum {

struct Pace {
  Duration retry{};  // of a question that has no answer
  Duration lease{};  // between answers, and until a voter counts as silent
};

class Inquiry {
 public:
  // What the voters have said so far counts no more.
  void begin(const Question& question, const std::vector<MemberId>& voters);
  const Question& question() const { return question_; }
  void set_pace(const Pace& pace) { pace_ = pace; }

  // By any sign of life.
  void on_heard(MemberId voter, Instant now);
  // It has been heard, and has answered, lately.
  bool is_in_touch(MemberId voter, Instant now) const;
  // That voter has started again, or its answer was of no use.
  void ask_again(MemberId voter);

  bool awaits(MemberId voter, const Answer& answer) const;
  // While the node is catching up it soon asks again, and then ever less often.
  void on_answer(MemberId voter, const Answer& answer, bool is_catching_up, Instant now);
  // The latest of each voter.
  const std::map<MemberId, Promise>& promises() const { return promises_; }

  // It wants the first promise of each voter anyway.
  void poll(bool wants_promises, bool wants_hashes, Instant now, std::vector<Letter>& letters);
  Instant next_deadline() const { return due_; }

 private:
  struct Source {
    Instant ask_at = kLongAgo, heard_at = kLongAgo, answered_at = kLongAgo;
    Duration pause{};
    MemberId next{};
    bool is_asked = false;
  };

  void schedule(Source& source, Instant at);

  Question question_;
  Pace pace_;
  std::vector<MemberId> voters_;
  MemberMap<Source> sources_;
  std::map<MemberId, Promise> promises_;
  Instant due_ = kNever;
};

}  // namespace tallyrun::quorum
