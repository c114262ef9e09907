// Hands peers' messages to the parts that they concern.
#pragma once

#include "absl/functional/function_ref.h"
#include "engine/disputes.h"
#include "engine/hindsight.h"
#include "engine/service.h"

namespace tallyrun::engine {

class Inbox {
 public:
  Inbox(Parts& parts, const Service& service, Disputes& disputes, Hindsight& hindsight)
      : parts_{parts}, service_{service}, disputes_{disputes}, hindsight_{hindsight} {}

  void on_message(MemberId peer, const custody::Message& message, Instant now);
  // Has `take` called, unless the peer's notes are too many, or have left too much to do. It repeats them.
  void hear_note(MemberId peer, absl::FunctionRef<void()> take);
  void tick() { handled_.clear(); }

 private:
  struct Handled {
    // Messages that may cost a read of the disk, a signature check, or the encoding of a document.
    std::size_t reads = 0, checks = 0, documents = 0;
    std::size_t notes = 0, signatures = 0;
  };

  [[nodiscard]] bool has_time_for(MemberId peer, const custody::Message& message);
  void route(MemberId peer, const custody::Message& message, Instant now);
  void on_fork(const custody::Fork& fork, Instant now);
  void on_chain_query(MemberId peer, const custody::ChainQuery& query, Instant now);
  void on_chain_reply(MemberId peer, const custody::ChainReply& reply, Instant now);
  void serve(MemberId peer, const custody::FragmentRequest& request, Instant now);
  void on_fetched(MemberId peer, custody::Subject subject, ByteView document, Instant now);

  Parts& parts_;
  const Service& service_;
  Disputes& disputes_;
  Hindsight& hindsight_;
  std::map<MemberId, Handled> handled_;  // since the last tick
};

}  // namespace tallyrun::engine
