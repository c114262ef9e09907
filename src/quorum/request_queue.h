// The requests that a voter has yet to sign. The asker may have seen a commit a moment earlier, so each waits
// until this node knows all that it names to be committed.
#pragma once

#include "quorum/signing.h"
#include "quorum/voting.h"

namespace tallyrun::quorum {

class RequestQueue {
 public:
  // Of one member, and together about no more than three cuts. A new one pushes out its oldest.
  static constexpr std::size_t kRequestsMax = 32;

  struct Granted {
    MemberId asker{};
    std::uint64_t round = 0;
    Tips tips;
  };
  struct Ready {
    std::vector<Granted> granted;
    std::vector<Lookup> lookups;  // to be answered with on_found, or dropped
  };

  void add(MemberId asker, const SignatureRequest& part, std::size_t id_limit, Instant now);
  void on_found(const Lookup& lookup, const Link& link);
  void drop_older_than(Instant then);
  [[nodiscard]] Ready poll(const Voting& voting);

 private:
  struct Request {
    std::uint64_t round = 0;
    MemberId first{};
    Instant asked_at;
    std::vector<Height> heights;  // one that has not come yet is higher than any commit point
    std::size_t committed = 0;    // so many of them are known to be
    Tips found;                   // on the disk
    std::size_t awaited = 0;      // so many must be found before it is worth another look

    MemberId origin(std::size_t index) const { return member_at(index_of(first) + index); }
    void note(MemberId origin, const ledger::Tip& tip);
  };

  static bool grant(MemberId asker, Request& request, const Voting& voting, Ready& ready);

  std::map<MemberId, std::vector<Request>> requests_;  // by asker, the oldest first
};

}  // namespace tallyrun::quorum
