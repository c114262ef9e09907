// Lets the order outlive the disks of all members but one, as the streams do.
//
// Now and then each voter writes a checkpoint into its stream: the digest of its page at a cut. Once a weak
// quorum has written the same, every node keeps that page, and where those entries are. The entries lie
// beyond the cut, so they are trimmed no sooner than the blocks that the rule needs to go on from it. One
// node's word then does, since whoever takes the page can check it against the streams.
#pragma once

#include "custody/committing/commits.h"
#include "custody/ordering/cut_log.h"
#include "custody/ordering/transcript.h"

namespace tallyrun::custody {

class StableCut {
 public:
  // In place of a page's last cut, in a request for it.
  static constexpr std::uint64_t kRequest = UINT64_MAX;

  StableCut(const Context& context, const Commits& commits, const CutLog& log)
      : context_{context}, commits_{commits}, log_{log} {}

  // What a voter is to write. All choose the same cuts: every so many, and one after which the order rests.
  std::optional<order::Checkpoint> poll(Instant now);
  // Other voters may have to write the last one.
  void on_roster() { written_ = kept_ = 0; }
  void keep(const Transcript::Checkpoints& checkpoints);

  // For a peer, from any thread. Empty if there is none.
  Bytes encoded() const;
  // It calls back if the entries are committed here, and are those of a weak quorum.
  void verify(order::StablePage stable, std::function<void(order::Page)> on_proven);

 private:
  std::optional<order::Checkpoint> checkpoint_at(std::uint64_t number) const;

  const Context& context_;
  const Commits& commits_;
  const CutLog& log_;
  std::uint64_t last_ = 0, written_ = 0, kept_ = 0;  // numbers of cuts
  Instant last_at_ = kLongAgo;
  bool is_storing_ = false, is_verifying_ = false;
};

}  // namespace tallyrun::custody
