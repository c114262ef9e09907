// The seam between the two halves of a node: all that custody asks of whatever moves the streams' bytes. The
// multicast implements it, and neither includes the other.
#pragma once

#include <optional>

#include "base/ids.h"
#include "base/lazy_bytes.h"
#include "base/rate.h"
#include "base/version.h"

namespace tallyrun::streams {

inline constexpr std::size_t kMessageBytesMax = 1000;

// Bytes of a stream that nobody has verified yet.
struct Extract {
  MemberId origin{};
  Offset offset = 0;
  LazyBytes bytes;  // a large block is joined from its pieces by the thread that first reads it
};

// What an origin may add to its stream.
struct Admission {
  // When the next block may be sealed. kNever: ask again after the next event.
  Instant opens_at;
  // Stop adding batches at this size. A first batch may be of any size.
  std::size_t block_bytes = 0;
  // While less than `block_bytes` waits, let the oldest batch wait this long for company.
  Duration linger{};
  // The rate to expect, for retry hints and for judging who cannot make a deadline.
  Rate rate;
};

class Carrier {
 public:
  virtual ~Carrier() = default;

  // Receiving.

  // Everything before `offset` is held (or trimmed) and nothing after it: forgets all unaccepted bytes
  // and candidates, and goes on from there. For a start, a jump to a checkpoint, or a fence.
  virtual void seek(MemberId origin, Offset offset, Instant now) = 0;
  // Stops gathering a stream until the next seek. What was accepted is still served.
  virtual void suspend(MemberId origin) = 0;
  // The stream is verified and readable up to `end`. Until then its bytes count as memory here, so a
  // slow disk or CPU turns into a smaller downlink.
  virtual void accept(MemberId origin, Offset end, Instant now) = 0;
  // A sync of all that was accepted so far. If such syncs grow long, that too turns into a smaller downlink.
  virtual void on_sync_begun(Instant now) = 0;
  virtual void on_sync_ended(Instant now) = 0;
  // The first unaccepted candidate is not what the origin signed. Voids it and all later ones, fetches
  // it again from members who vouch for it, and then avoids whoever sent the false bytes.
  virtual void reject(MemberId origin, Instant now) = 0;
  // Whether a block of the stream is incomplete, and since then has grown or has waited for one that has.
  virtual bool has_gathered(MemberId origin, Instant since) const = 0;
  // Fetches already accepted bytes again (at most block_bytes_max), to mend a store. Tries for ever, and
  // answers once, with an Extract. If they prove wrong, call again: another holder is asked.
  virtual void refetch(MemberId origin, Range range, Instant now) = 0;
  virtual void cancel_refetch(MemberId origin, Range range) = 0;
  // How much of such a range has come so far.
  virtual std::uint64_t bytes_refetched(MemberId origin, Range range) const = 0;
  // The least rate to which a slow receiver may hold the origins back.
  virtual Rate receiver_floor() const = 0;

  // Sending.

  // Bytes that clients offered, whether or not they will be admitted.
  virtual void on_offered(std::size_t bytes, Instant now) = 0;
  // `waiting_bytes`: offered, and neither admitted nor refused yet.
  virtual Admission admission(std::size_t waiting_bytes, Instant now) = 0;
  // A block of this size was sealed. Counts against the admission at once, before its sync.
  virtual void on_admitted(std::size_t bytes, std::size_t batches, Instant now) = 0;
  // Forwards a block that is durable and acknowledged. It must begin where this node's own stream was
  // last sought to, accepted or published; from then on that stream is no longer gathered from peers.
  virtual void publish(Slice block, Instant now) = 0;
  // Whether publishing a block of this size now keeps within the memory limit. If not, it soon will, since
  // whatever is fetched in vain must give way.
  [[nodiscard]] virtual bool make_room_to_publish(std::size_t bytes, Instant now) = 0;

  // Talking to one peer, directly or through a third member.

  // Sent once, best effort.
  virtual void send_message(MemberId peer, Bytes text) = 0;
  virtual bool is_live(MemberId peer, Instant now) const = 0;
  // Ask this before sending what an older release would not understand.
  virtual WireVersion wire_version_with(MemberId peer) const = 0;
  // By its own word, in the last run that was heard.
  virtual std::optional<Version> version_of(MemberId member) const = 0;

  // There is news for the writer of votes to tell every peer, or one. It is asked within 50 ms, or 100 ms
  // among a thousand members, unless a link or the host cannot afford that.
  virtual void hurry_votes() = 0;
  virtual void hurry_votes(MemberId peer) = 0;
};

}  // namespace tallyrun::streams
