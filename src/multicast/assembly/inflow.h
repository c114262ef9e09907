// One stream on its way in:
//
//   accepted | candidates, being verified | pieces, with gaps between them | unknown
#pragma once

#include <functional>
#include <list>

#include "multicast/assembly/gaps.h"
#include "multicast/assembly/provenance.h"
#include "multicast/interface/events.h"
#include "multicast/wire/chunk_run.h"

namespace tallyrun::multicast {

class Inflow {
 public:
  Inflow(MemberId origin, Offset from, Instant now, std::size_t gaps_crowded = Gaps::kCrowded)
      : origin_{origin},
        accepted_{from},
        cut_{from},
        gaps_{from, gaps_crowded},
        progressed_{now},
        provenance_{2 * gaps_crowded} {}

  // What a piece costs besides its bytes, with the gap that it may cause.
  static constexpr std::size_t kPieceBytes = 256;

  // In bytes of memory.
  struct Room {
    std::size_t for_unasked = SIZE_MAX / 2;
    std::size_t for_asked = SIZE_MAX / 2;
    std::size_t for_head = 0;  // for the block in progress, if that is more
  };
  struct Taken {
    std::size_t bytes = 0;
    std::size_t bytes_without_room = 0;
    bool unasked = false;  // it came as a repair, for bytes that its sender was not asked for
  };
  // `gap_due`: when to ask for any gap that this chunk reveals. Its bytes must keep no others alive.
  Taken add(const ChunkRun& chunk, MemberId from, Room room, Instant gap_due, Instant now);
  // Somebody says that the stream reaches this far.
  void extend(Offset end, Instant gap_due, Instant now);
  // The origin says that a block ends here, and that it had sent nothing further a moment ago.
  void on_origin_claim(Offset end, Duration moment, Instant now);
  // Appends the blocks that are whole. Many small ones take more memory than the piece that they came in, so
  // past `memory_max` cutting pauses until an earlier block has been judged.
  void cut_blocks(std::size_t block_bytes_max, std::vector<Extract>& candidates, Instant now,
                  std::size_t memory_max = SIZE_MAX);

  struct Verdict {
    std::size_t bytes = 0;
    Duration waited{};
    std::vector<Source> wrong;  // of earlier candidates for the same blocks
  };
  // False if no candidate ends there.
  bool accept(Offset end, Verdict& verdict, Instant now);
  void reject(Instant now);
  // Gives up on bytes that nobody can complete. They are gathered anew if anyone still claims them.
  void forget_pieces(Instant now);
  // Whether the block in progress would have to be shorter, for a block to end there.
  bool is_inside_head(Offset end) const { return head_bytes_ && cut_ < end && end < head_end(); }
  // Takes the length of the block in progress for false, and gathers that block anew.
  void doubt_length(Instant now);

  // Drops pieces that begin at or after `kept_end`, the farthest first, until `bytes` of memory are free.
  // They will be fetched again.
  void shed(std::size_t bytes, Offset kept_end, Instant now);

  // Visits what is held of the range beyond accepted(), in order, until `visit` returns false.
  void for_each_held(Range range, const std::function<bool(Offset, const Slice&)>& visit) const;

  Offset accepted() const { return accepted_; }
  // The end of the block in progress, or of its length if that is not known yet.
  Offset head_end() const { return cut_ + head_bytes_.value_or(kLengthBytes); }
  std::size_t head_bytes() const { return head_bytes_.value_or(0); }
  Instant head_began() const { return head_began_; }
  // When that block last gained bytes. Those that were shed and come again do not count.
  Instant head_grew() const { return head_grew_; }
  Gaps& gaps() { return gaps_; }
  const Gaps& gaps() const { return gaps_; }
  bool is_whole() const { return gaps_.empty() && pieces_.empty(); }
  Instant progressed() const { return progressed_; }
  // Below this, only bytes that their sender vouches for will do.
  Offset wary_end() const { return wary_.end; }
  std::size_t memory() const { return memory_; }

 private:
  struct Held {
    Slice bytes;
    MemberId from{};
    Assurance assurance{};
    Instant since;
  };
  struct Candidate : Extract {
    std::vector<Source> sources;
    Instant cut_at;

    // Senders that take turns byte by byte would make the list far longer than the block.
    std::size_t overhead() const { return std::max(kPieceBytes, sources.size() * sizeof(Source)); }
  };

  void keep(Offset offset, Slice bytes, MemberId from, Assurance assurance, Instant now);
  void copy_out(MutableByteView to) const;
  void cut(std::size_t size, std::size_t lazy_bytes_max, std::vector<Extract>& candidates, Instant now);
  void drop_pieces_from(Offset offset);
  void beware_of(Range block);

  MemberId origin_;
  Offset accepted_;
  std::list<Candidate> candidates_;
  Offset cut_;
  std::optional<std::size_t> head_bytes_;
  Instant head_began_ = kLongAgo, head_grew_ = kLongAgo;
  std::size_t head_bytes_shed_ = 0;  // and not made up for yet
  bool head_is_false_ = false;
  bool halted_ = false;  // behind a false length nothing can be cut
  std::map<Offset, Held> pieces_;
  Gaps gaps_;
  std::size_t memory_ = 0;
  Instant progressed_;
  Instant grown_ = kLongAgo;
  Range wary_;  // from the start of a block that was given up, until a block is accepted there
  Provenance provenance_;
};

}  // namespace tallyrun::multicast
