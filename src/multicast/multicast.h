// Moves every member's stream of bytes to every other member, at the rate that the links allow.
//
// It does no I/O and knows nothing of signatures or disks: events and `now` go in, actions come out.
// Of a block it knows only that the first four bytes give its whole length, little-endian.
// One thread at a time. After any number of events, call poll; call it again at next_deadline.
#pragma once

#include <memory>
#include <optional>

#include "multicast/interface/events.h"
#include "multicast/interface/settings.h"
#include "multicast/interface/status.h"

namespace tallyrun::multicast {

struct Burst;
struct Parts;
class Controller;
class Demultiplexer;

class Multicast final : public streams::Carrier {
 public:
  // `seed` must differ between runs of a node. Every stream, also its own, starts as wanted from offset 0.
  Multicast(const Settings& settings, Group group, std::uint64_t seed, Instant now);
  ~Multicast() override;

  void set_group(Group group, Instant now);
  // Settings::memory_bytes, and no less than before.
  void set_memory(std::size_t bytes);
  void on_datagram(const Arrival& arrival, Instant now);
  // In place of those datagrams, if the caller has a Splicer of its own.
  void on_burst(const Burst& burst, Instant now);
  [[nodiscard]] Actions poll(Instant now);
  // The last poll's trains have left. For a caller that may be kept waiting for a core.
  void on_sent(Instant now);
  // For a caller that leaves trains to other threads: the bytes that those have yet to send.
  void set_unsent(std::optional<std::size_t> bytes);
  Instant next_deadline() const;
  const Pace& pace() const;

  // What custody calls; carrier.h says what each does.
  void seek(MemberId origin, Offset offset, Instant now) override;
  void suspend(MemberId origin) override;
  void accept(MemberId origin, Offset end, Instant now) override;
  void on_sync_begun(Instant now) override;
  void on_sync_ended(Instant now) override;
  void reject(MemberId origin, Instant now) override;
  bool has_gathered(MemberId origin, Instant since) const override;
  void refetch(MemberId origin, Range range, Instant now) override;
  void cancel_refetch(MemberId origin, Range range) override;
  std::uint64_t bytes_refetched(MemberId origin, Range range) const override;
  void on_offered(std::size_t bytes, Instant now) override;
  Admission admission(std::size_t waiting_bytes, Instant now) override;
  void on_admitted(std::size_t bytes, std::size_t batches, Instant now) override;
  void publish(Slice block, Instant now) override;
  bool make_room_to_publish(std::size_t bytes, Instant now) override;
  void send_message(MemberId peer, Bytes text) override;
  bool is_live(MemberId peer, Instant now) const override;
  WireVersion wire_version_with(MemberId peer) const override;
  std::optional<Version> version_of(MemberId member) const override;
  void hurry_votes() override;
  void hurry_votes(MemberId peer) override;
  Rate receiver_floor() const override;

  // The range that a Read asked for, a prefix of it, or nothing if it is trimmed or damaged.
  void on_read(std::uint64_t id, Slice bytes, Instant now);
  // The peer holds the history that this node accepted. Unless it has restarted, it has altered those bytes.
  void uphold(const Dispute& dispute, Instant now);

  // Before a planned stop: asks origins to use other relays. True once nothing is left to hand on.
  void retire(Instant now);
  bool retired(Instant now) const;

  // A note goes with every heartbeat, directly or through a third member.
  void write_notes_with(NoteWriter writer);
  // Votes leave ahead of all data, or with a train that is leaving anyway.
  void write_votes_with(VoteWriter writer);
  // In a large network, voters spend datagrams of their own only on the members that do.
  void set_awaits_votes(bool awaits);
  // Sends that peer a heartbeat before its turn.
  void hurry_note(MemberId peer);
  // While answers to this node's notes are overdue, no forwarder is relied on to carry them.
  void set_overdue(bool overdue);
  // A quarter of a second in a small network, and several seconds among a thousand members.
  Duration heartbeat_period() const;
  // The largest round trip in the network, as far as it is known.
  Duration round_trip_max() const;
  // The same two without the slowest peers, as many as may be lying.
  Duration heartbeat_period_vouched(Instant now) const;
  Duration round_trip_vouched(Instant now) const;
  // The live members that take in less than the receiver floor, in order. This node may be among them.
  std::vector<MemberId> absent_members(Instant now) const;

  Status status(Instant now) const;

 private:
  std::unique_ptr<Parts> parts_;
  std::unique_ptr<Controller> controller_;
  std::unique_ptr<Demultiplexer> demultiplexer_;
};

}  // namespace tallyrun::multicast
