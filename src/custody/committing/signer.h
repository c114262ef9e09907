// A voter's part in certificates: it signs any tips that it knows to be committed.
#pragma once

#include "custody/committing/commits.h"
#include "quorum/request_queue.h"

namespace tallyrun::custody {

class Signer {
 public:
  // To a peer, or to this node itself.
  using Reply = std::function<void(MemberId asker, const SignatureReply& reply)>;

  Signer(const Context& context, Commits& commits, Reply reply)
      : context_{context}, commits_{commits}, reply_{std::move(reply)} {}

  void on_request(MemberId asker, const SignatureRequest& request, Instant now) {
    if (context_.is_voter(context_.self)) queue_.add(asker, request, context_.id_limit, now);
  }
  void on_found(const quorum::Lookup& lookup, const quorum::Link& link) { queue_.on_found(lookup, link); }
  void tick(Instant now) { queue_.drop_older_than(now - context_.periods.exchange()); }

  void poll() {
    const quorum::RequestQueue::Ready ready = queue_.poll(commits_.voting());
    for (const quorum::Lookup& lookup : ready.lookups) commits_.look_up(lookup);
    for (const auto& [asker, round, tips] : ready.granted) {
      if (const ledger::SigningKey* key = context_.signing_key())
        reply_(asker, {round, key->sign(quorum::statement(commits_.configuration(), tips))});
    }
  }

 private:
  const Context& context_;
  Commits& commits_;
  const Reply reply_;
  quorum::RequestQueue queue_;
};

}  // namespace tallyrun::custody
