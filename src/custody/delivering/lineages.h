// Finds out which blocks lead to one that a boundary names by its hash.
//
// A stream is taken forwards, but a hash proves backwards. Often the blocks that wait to be taken reach as
// far as the named one. If they do not, the stream is traced: read backwards from the named block to the
// node's copy without being stored, leaving a mark every megabyte. Each step is proven by the one before, so
// no supplier can lead a trace astray, and each mark is as good as the named block.
#pragma once

#include <map>

#include "custody/state/context.h"

namespace tallyrun::custody {

class Lineages {
 public:
  using Ancestors = std::map<std::uint64_t, ledger::Tip>;  // by height
  using OnProgress = std::function<void(MemberId origin, Instant now)>;

  Lineages(const Context& context, OnProgress on_progress)
      : context_{context}, on_progress_{std::move(on_progress)} {}

  // The hash of the block of that height which leads to `named`, or is it. Null if that is not known yet.
  const ledger::Digest* ancestor(const ledger::Tip& named, std::uint64_t height) const;
  // Takes the tips after the blocks of an unbroken chain. True if more of them are now known to be ancestors.
  bool learn(MemberId origin, const ledger::Tip& named, std::span<const ledger::Tip> chain);
  // From the nearest known ancestor back to there, unless a trace of that stream is under way.
  void trace(MemberId origin, const ledger::Tip& from, const ledger::Tip& named, Instant now);
  void on_refetched(const streams::Extract& extract);
  // Forgets what the node's copies have passed.
  void tick();

 private:
  struct Lineage {
    MemberId origin{};
    Ancestors ancestors;
  };
  struct Trace {
    ledger::Tip named, from, reached;
    Range wanted;      // which ends where it has `reached`
    int failures = 0;  // in a row
    bool is_checking = false;
  };

  bool is_ancestor(const ledger::Tip& named, const ledger::Tip& tip) const;
  Lineage& lineage_of(MemberId origin, const ledger::Tip& named);
  void fetch(MemberId origin, Trace& trace, std::uint64_t bytes, Instant now);
  void on_step(MemberId origin, std::span<const ledger::Tip> tips, Instant now);

  const Context& context_;
  const OnProgress on_progress_;
  std::map<ledger::Digest, Lineage> lineages_;  // by the hash of the named block
  std::map<MemberId, Trace> traces_;
};

}  // namespace tallyrun::custody
