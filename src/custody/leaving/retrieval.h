// Brings a closed stream to the end that the governors have named, if only its expelled origin has that.
//
// That member may be hostile, and could still sign anything. So its blocks count only by their hashes, which
// prove backwards. The node fetches the stretch that ends with the named block, and notes the hash that this
// stretch begins after; then the stretch before, and so on until one joins its own copy. Only that one goes
// to the replicator, which judges it like any other. The noted hashes then lead forwards again. So a node
// holds one stretch of a stream at a time, and stores nothing that does not lead to the named block.
//
// No trace can reach that member. So the way back also leaves the marks by which void blocks, and those of a
// retired key or a ratified producer, pass: see lineages.h.
//
// Damage before that end is asked of the member too. The store takes only what its own hashes prove.
//
// If the end does not come, from that member or from any other, it tells the readers and the log.
#pragma once

#include <map>

#include "custody/delivering/replicator.h"
#include "custody/leaving/tail_transfer.h"

namespace tallyrun::custody {

class Retrieval {
 public:
  Retrieval(const Context& context, Outbox& outbox, Lineages& lineages, Replicator& replicator, Feed& feed)
      : context_{context}, outbox_{outbox}, lineages_{lineages}, replicator_{replicator}, feed_{feed} {}

  void on_part(MemberId former, const TailPart& part, Instant now);
  void on_chain_reply(MemberId peer, const ChainReply& reply);
  void on_growth(MemberId origin, const ledger::Tip& end);
  void tick(Instant now);

 private:
  // Of a stream that lacks its end.
  struct Search {
    std::vector<ledger::Tip> path;   // from the named end backwards: where proven stretches end
    std::vector<ledger::Tip> named;  // in closing, retiring and ratifying, when the path was begun
    ledger::Tip held;
    Instant begun_at;  // for this end, from this copy
    Instant ask_at;
    std::optional<Instant> asked_at;        // for the first time since the search last got somewhere
    Instant arriving_at = kLongAgo;         // when bytes were last on their way
    std::map<MemberId, Offset> peers_ends;  // by their own word
    Instant lagging_since;                  // behind peers that are in reach
    bool is_astray = false;                 // what is held does not lead to the named end
    bool is_unproven = false;               // the last stretch that came
    bool is_trimmed = false;                // nobody is asked any more
  };
  // A stretch that is being fetched or proven.
  struct Turn {
    Instant began_at;
    std::optional<ledger::Tip> goal;       // unless it is for mending
    std::optional<TailTransfer> transfer;  // until all has come
    std::size_t bytes = 0;                 // that have
  };
  // Blocks that lead to a tip of the path.
  struct Stretch {
    std::vector<streams::Extract> blocks;
    std::vector<ledger::Tip> tips;  // before the first of them, and after each
  };

  void follow(MemberId origin, Instant now);
  Duration patience(std::size_t bytes_arrived) const;
  bool merely_lags(MemberId origin, const Search& search, Instant now) const;
  std::optional<Feed::Stream::Stop> stop_of(MemberId origin, const Search& search, Instant now) const;
  std::optional<std::string> complaint(MemberId origin, const Search& search, Instant now) const;
  [[nodiscard]] bool begin_turn(MemberId origin, Range range, std::optional<ledger::Tip> goal, Instant now);
  void begin_transfer(Instant now);
  void begin_mending(Instant now);
  void mend(streams::Extract bytes);
  static std::optional<Stretch> prove(const ledger::Roster& roster, const streams::Extract& bytes,
                                      const ledger::Tip& goal);
  void on_proven(MemberId origin, const ledger::Tip& goal, std::optional<Stretch> stretch, Instant now);

  const Context& context_;
  Outbox& outbox_;
  Lineages& lineages_;
  Replicator& replicator_;
  Feed& feed_;
  std::map<MemberId, Search> searches_;
  std::map<MemberId, Turn> turns_;
  std::map<MemberId, Instant> mend_at_;
};

}  // namespace tallyrun::custody
