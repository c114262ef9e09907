// All streams on their way in, under one memory limit.
//
// Any stream may use the memory that is free. When none is, a stream that has less than an equal share
// pushes out the farthest bytes of the stream that has most.
#pragma once

#include <set>

#include "multicast/assembly/inflow.h"
#include "multicast/assembly/suppliers.h"
#include "multicast/assembly/turns.h"
#include "multicast/state/conduct.h"
#include "multicast/state/outbox.h"

namespace tallyrun::multicast {

class Reassembler {
 public:
  struct Stream {
    Inflow inflow;
    bool gathering = true;

    Instant sought = kLongAgo;
    Suppliers suppliers;
  };

  Reassembler(const Context& context, Outbox& outbox, Conduct& conduct)
      : context_{context}, outbox_{outbox}, conduct_{conduct} {}
  void on_group(Instant now);
  // How long a chunk may be later than its successors before we ask for it.
  void set_patience(Duration patience, Instant now);
  // As set_patience, and always for the gaps that are waiting already too.
  void revise_patience(Duration patience, Instant now);

  void on_chunk(MemberId from, const ChunkRun& chunk, Instant now);
  void on_sent(const Sent& sent, Instant now);
  // What is missing of this range was lost, and need not be waited for.
  void on_lost(MemberId origin, Range range, Instant now);
  void on_have(MemberId from, const Have& have, Instant now);
  void on_claim(MemberId from, MemberId origin, Offset end, Instant now);

  void seek(MemberId origin, Offset offset, bool gathering, Instant now);
  Inflow::Verdict accept(MemberId origin, Offset end, Instant now);
  void reject(MemberId origin, Instant now);
  void forget_hopeless(Instant now);
  // Gives back what it has of the allowance, if the blocks in it have ceased to grow.
  void make_way(Instant now);
  void judge_accused(Instant now);
  void uphold(const Dispute& dispute, Instant now);

  // For the requester, which notes in them what it has asked of whom.
  Gaps& gaps(MemberId origin) { return at(origin).inflow.gaps(); }
  Suppliers& suppliers(MemberId origin) { return at(origin).suppliers; }
  const Stream& stream(MemberId origin) const { return streams_[index_of(origin)]; }
  bool has_stream(MemberId origin) const { return index_of(origin) < streams_.size(); }
  bool has_gathered(MemberId origin, Instant since) const;
  // The streams that have gaps, and some that lately had.
  const std::set<MemberId>& unfinished() const { return unfinished_; }
  // The earliest time at which a gap, made or changed since the last call, is due.
  Instant take_gap_due() { return std::exchange(gap_due_, kNever); }
  // How far it makes sense to ask for this stream, given the memory that is left.
  Offset room_end(MemberId origin, Instant now);
  std::size_t memory() const { return memory_; }
  std::size_t room_for_live() const;
  // Whether the live chunks that come while this backlog is fetched may well find no room.
  bool is_outgrown_by(std::uint64_t backlog_bytes, Instant now) const;

 private:
  // Of false bytes that their sender called verified.
  struct Accusation {
    Dispute dispute;
    Instant sent_at;
    Instant upheld_at = kNever;
    std::uint64_t chunks = 0;
  };

  Stream& at(MemberId origin) { return streams_[index_of(origin)]; }
  Inflow new_inflow(MemberId origin, Offset from, Instant now) const;
  template <typename Change>
  void change(MemberId origin, Instant now, Change apply);
  std::size_t limit() const;
  std::size_t favoured_memory() const;
  std::size_t shared_memory() const { return memory_ - favoured_memory(); }
  std::size_t equal_share() const;
  MemberId largest_stream(std::size_t spared_of_favoured) const;
  void push_out_for(const ChunkRun& chunk, Instant now);
  void drop(MemberId origin, std::size_t bytes, Offset kept_end, Instant now);
  void ask_for_favour(MemberId origin, Instant now);
  bool keeps_favour(Instant now);
  void on_favoured(const Inflow::Taken& taken, Instant now);
  void contest_length(MemberId origin, Instant now);
  void blame(MemberId origin, const Source& source, Instant now);
  bool is_gathered(MemberId origin) const { return has_stream(origin) && stream(origin).gathering; }
  bool is_crowded_out(MemberId origin, Instant now) const;
  bool is_hopeless(MemberId origin, Instant now) const;
  bool is_credible(MemberId from, const ChunkRun& chunk, Instant now) const;

  const Context& context_;
  Outbox& outbox_;
  Conduct& conduct_;
  std::vector<Stream> streams_;
  std::set<MemberId> unfinished_;
  std::map<std::pair<MemberId, MemberId>, Accusation> accusations_;  // by origin and sender
  Duration patience_ = Timing{}.round_trip_max;
  Instant gap_due_ = kNever;
  std::size_t memory_ = 0;
  // When memory is short, this stream may finish one block on the allowance, so that some block always ends.
  std::optional<MemberId> favoured_;
  Turns turns_;
  Offset favoured_accepted_ = 0;
  Instant favoured_since_;
  std::size_t favoured_bytes_ = 0;        // taken since then
  Instant favour_wanted_since_ = kNever;  // by another stream
};

}  // namespace tallyrun::multicast
