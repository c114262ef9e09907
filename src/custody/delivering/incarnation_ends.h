// An origin that loses its disk may go on without blocks that it had signed. Those are still validly signed,
// and fit the chain, so a member that lacks the true ones must not take them. The fence bounds the last
// incarnation before the present one. For earlier ones this asks the origin where each ends, as a Kafka
// follower asks for the end of a leader epoch.
//
// Without the origin nobody can say. Its stream must even out all the same, so every wait here is bounded.
#pragma once

#include "custody/state/context.h"
#include "custody/talking/outbox.h"

namespace tallyrun::custody {

class IncarnationEnds {
 public:
  // `restart` is called for a stream that has waited, once it need wait no longer.
  IncarnationEnds(const Context& context, Outbox& outbox,
                  std::function<void(MemberId origin, Instant now)> restart)
      : context_{context}, outbox_{outbox}, restart_{std::move(restart)} {}

  // While a node starts, the fences and the roster on its disk may be old. So each stream waits until its
  // origin is heard, or until the start has settled without it.
  void begin_start(Instant now) { starting_since_ = now; }
  void end_start(Instant now);
  // Until then every other stream waits: a start on an old disk would not ask a member that too few know of.
  void on_known_to_elders(Instant now);
  // After the fence has followed the note. `is_fresh`: it was written since this node's start, and the
  // node's roster is current.
  void on_note(MemberId origin, const Note& note, bool is_fresh, Instant now);
  void on_reply(MemberId origin, const IncarnationEnd& reply, Instant now);
  // At the origin, once it is in service.
  void on_query(MemberId peer, const IncarnationQuery& query);

  // Whether any block of the stream could be taken. If not, it waits, and is not gathered.
  bool admits(MemberId origin);
  // How far blocks of this incarnation may be taken, besides the fence. Nothing if the stream must wait.
  std::optional<Offset> limit(MemberId origin, ledger::Incarnation incarnation, ledger::Incarnation present,
                              Instant now);

 private:
  struct Question {
    ledger::Incarnation about = 0, present = 0;
    Instant first_asked;
    std::optional<Offset> answer;
  };
  struct Stream {
    bool heard = false, waits = false;
    std::optional<ledger::Incarnation> previous;  // which wrote the last block that the present one adopted
    std::optional<Question> question;
  };

  void release(MemberId origin, Instant now);

  const Context& context_;
  Outbox& outbox_;
  const std::function<void(MemberId, Instant)> restart_;
  MemberMap<Stream> streams_;
  Instant starting_since_ = kLongAgo;
  bool is_known_ = context_.is_founder();
};

}  // namespace tallyrun::custody
