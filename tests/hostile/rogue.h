// Takes a member's place, with its key and a true session with one real node: the victim. Left alone, it
// sends heartbeats and echoes probes, and so counts as live and in reach. One thread at a time.
#pragma once

#include "custody/talking/message.h"
#include "multicast/wire/frames.h"
#include "multicast/wire/report.h"
#include "net/session.h"
#include "net/udp_socket.h"
#include "node/identity.h"
#include "tests/network.h"

namespace tallyrun::tests {

class Rogue {
 public:
  // What the victim has last told it.
  struct Heard {
    std::vector<Offset> stream_ends;  // as far as it has verified them
    custody::Note note;
    std::optional<custody::FragmentRequest> fragment_request;
    quorum::Question question;
    std::optional<custody::BranchQuery> branch_query;  // that wants a proof
    std::optional<custody::OrphanOffer> orphan_offer;
    custody::OrphanVerdict orphan_verdict;
  };

  Rogue(const Network& network, std::size_t self, std::size_t victim);

  const node::Identity& identity() const { return identity_; }
  const Heard& heard() const { return heard_; }
  std::uint64_t bytes_sent() const { return bytes_sent_; }

  // These fill the largest datagrams. Each leaves once the victim has read most of what came before: a faster
  // flood would only be dropped by its kernel, along with the honest members' datagrams.
  void send(const multicast::Frame& frame);
  void send(const custody::Message& message);
  void send(multicast::Heartbeat heartbeat, const custody::Note& note);
  void send_bytes(multicast::Leg leg, MemberId origin, Offset offset, ByteView bytes);
  // Offers the parcel, and answers the last request for it.
  void hand_back(ByteView parcel);
  // Signs new lists that say this of every stream, and sends them whether or not they were asked for.
  void publish(const ledger::Watermark& watermark, const ledger::VoterFloor& floor);
  void flush();

  Bytes seal(ByteView plaintext);
  // As they are, from a socket that is no member's.
  void send_as_outsider(ByteView datagram);

  // For the heartbeats that it sends by itself.
  custody::Note note;

 private:
  void exchange_keys(MemberId victim);
  void transmit(net::UdpSocket& socket, ByteView datagram);
  std::size_t bytes_unread() const;
  void keep_in_touch();
  void on_frame(const multicast::Frame& frame, Instant now);
  void on_message(const multicast::ControlMessage& message);

  node::Identity identity_;
  std::shared_ptr<net::Session> session_;
  std::unique_ptr<net::UdpSocket> socket_, outsiders_socket_;
  net::Cipher cipher_;
  net::Inbox inbox_;
  measure::Path path_;
  Bytes pending_;
  std::uint64_t serial_ = 0;
  multicast::SequenceNumber first_hops_ = 0;
  Instant heartbeat_due_ = kLongAgo;
  Heard heard_;
  std::atomic<std::uint64_t> bytes_sent_ = 0;
};

}  // namespace tallyrun::tests
