// What goes into the multicast, and what it asks its caller to do.
#pragma once

#include <functional>
#include <vector>

#include "base/bytes.h"
#include "base/datagram.h"
#include "base/ids.h"
#include "base/rate.h"
#include "streams/carrier.h"

namespace tallyrun::multicast {

using streams::Admission;
using streams::Extract;
using streams::kMessageBytesMax;

// Asks for stored bytes of a stream, for a peer. To be answered with Multicast::on_read, always, and with
// bytes that keep no others alive.
struct Read {
  std::uint64_t id = 0;
  MemberId origin{};
  Range range;
  MemberId client{};  // for whom; this node, if it sends a tail again
};

// The peer has sent verified bytes of this stream that are not those which were accepted. This is repeated
// until it is upheld or lapses, or the stream is sought.
struct Dispute {
  MemberId origin{}, peer{};
  Offset offset = 0;  // of the first such bytes
  Instant lapses_at;

  bool operator==(const Dispute&) const = default;
};

// Writes the note for a heartbeat that is about to leave. Keep it to a few dozen bytes: all pairs exchange
// one.
using NoteWriter = std::function<Bytes(MemberId peer)>;

// A frame of votes is about to leave.
struct VoteOccasion {
  MemberId peer{};
  std::size_t room = 0;
  bool follows_heartbeat = false;
  bool is_thrifty = false;  // the links can afford so few votes that bytes count for more than time
};
// Fills an empty text, if there is anything to say. False if it has more than there was room for.
using VoteWriter = std::function<bool(const VoteOccasion& occasion, Bytes& text)>;

// A peer's note or votes, or what it gave to send_message. It is authentic, even if another member carried
// it, but it may be lost or late, and come both directly and through a third member. Within one run of the
// sender, notes never go back in time, unless a hostile forwarder replays other runs in between.
struct PeerMessage {
  MemberId from{};
  Bytes text;
};

// How the caller should pace its own work. Waking costs more than handling a datagram, so there are times
// until which it need not poll.
struct Pace {
  Instant turn_until = kLongAgo;    // whatever the deadline
  Instant gather_until = kLongAgo;  // for datagrams alone
  Duration store_interval{};        // blocks gather this long, to be checked, stored and delivered together
  Duration spare_time{};            // for which the polling thread may check them itself
  double dial_share = 1;            // of as many key exchanges at once as a punctual host makes
};

struct Actions {
  std::vector<Train> trains;
  // Whole blocks by their length prefix, in stream order, without waiting for verdicts on earlier ones.
  // Each is to be answered with accept, or voided by reject or seek.
  std::vector<Extract> candidates;
  // Answers to Multicast::refetch.
  std::vector<Extract> refetched;
  std::vector<Read> reads;
  std::vector<Dispute> disputes;
  std::vector<PeerMessage> notes;
  std::vector<PeerMessage> messages;
  std::vector<PeerMessage> votes;
  // They are still running. Only one-off messages pass between them and this node.
  std::vector<MemberId> former_members_heard;
};

}  // namespace tallyrun::multicast
