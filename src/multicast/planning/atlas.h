// The round trips between all pairs of a small network, as each member tells its own. From them this node
// finds the voters that its relay serves first, and how long a commit takes from there.
//
// Any figure may be false or withheld. That can cost what the pivotal voters gain, and no answer.
#pragma once

#include "multicast/planning/pivots.h"
#include "multicast/state/context.h"

namespace tallyrun::multicast {

class Atlas {
 public:
  explicit Atlas(const Context& context) : context_{context} {}
  void on_group();

  void on_heartbeat(MemberId author, const Heartbeat& heartbeat, bool has_restarted);
  // Adds to a heartbeat that has its serial, its version and its note.
  void tell(MemberId addressee, Heartbeat& heartbeat);
  // Nobody is served first unless the network has lately been full.
  void on_plan(bool is_full, Instant now);

  const std::vector<MemberId>& pivots() const { return pivots_; }
  // By member: as in Pivots, by its own word. Empty until all live members have told their round trips.
  std::vector<Duration> times_to_commit() const;
  // Some relay serves this node first.
  bool is_ahead() const { return is_ahead_; }

 private:
  struct Page {
    Distances distances;
    std::uint64_t edition_told = 0;  // of ours, to that member
    bool serves_us_first = false;
  };
  struct Question {
    std::vector<MemberId> members;  // the live ones
    std::vector<Duration> waits;    // of their votes, in a late host
    bool has_queues = false;

    bool operator==(const Question&) const = default;
  };

  const Page& page(MemberId member) const { return pages_[index_of(member)]; }
  Distances& own() { return pages_[index_of(context_.self())].distances; }
  void measure();
  std::optional<Geography> geography_of(const Question& question) const;
  void solve(const Question& question);

  const Context& context_;
  std::vector<Page> pages_;  // by member; none in a large network
  std::uint64_t edition_ = 0;
  Question asked_;
  std::optional<Question> solved_;  // nothing, once a round trip has changed
  std::vector<MemberId> pivots_;
  bool is_ahead_ = false;
  Instant solved_at_ = kLongAgo, full_at_ = kLongAgo;
};

}  // namespace tallyrun::multicast
