// For tests: one real multicast, whose peers are played by the test.
#pragma once

#include <gtest/gtest.h>

#include <set>

#include "multicast/multicast.h"
#include "multicast/wire/frames.h"
#include "multicast/wire/report.h"

namespace tallyrun::multicast {

inline constexpr Instant kStart = Instant{} + 1h;
inline constexpr MemberId kAnn{0}, kBob{1}, kCarol{2}, kDave{3};

// As `self` sees it: each pair has a key of its own.
inline Group group_of(std::size_t size, MemberId self) {
  Group group{.pair_key = [self](MemberId peer) {
    const auto [low, high] = std::minmax({index_of(self), index_of(peer)});
    return PairKey{static_cast<std::uint8_t>(low), static_cast<std::uint8_t>(high)};
  }};
  for (std::size_t index = 0; index < size; ++index) group.members.push_back({member_at(index)});
  return group;
}

// Its length, and then noise.
inline Bytes block_of(std::uint32_t size) {
  Bytes block(size);
  for (std::size_t at = 0; at < size; ++at)
    block[at] = static_cast<std::uint8_t>(at < sizeof size ? size >> 8 * at : at * 31 % 251);
  return block;
}

inline Bytes copy_of(ByteView bytes) { return {bytes.begin(), bytes.end()}; }

inline Bytes datagram_of(const std::vector<Frame>& frames) {
  Bytes datagram;
  Writer out{datagram};
  for (const Frame& frame : frames) write_frame(out, frame);
  return datagram;
}

// The frames of one kind. They point into the train.
template <typename Kind>
std::vector<Kind> frames_in(ByteView train, std::size_t datagram_bytes = Settings{}.datagram_bytes) {
  std::vector<Kind> frames;
  for (std::size_t at = 0; at < train.size(); at += datagram_bytes) {
    for (Reader in{train.subspan(at, std::min(datagram_bytes, train.size() - at))}; in.left() > 0;) {
      const std::optional<Frame> frame = read_frame(in);
      EXPECT_TRUE(frame) << "a malformed frame was sent";
      if (frame && std::holds_alternative<Kind>(*frame)) frames.push_back(std::get<Kind>(*frame));
    }
  }
  return frames;
}

template <typename Kind>
std::vector<Kind> frames_in(const Train& train) {
  return frames_in<Kind>(train.datagrams.view(), train.datagram_bytes);
}

// Ann. Her peers are healthy and idle relays until the test changes their reports: they send heartbeats,
// and echo her probes after a step of the clock.
class TestNode {
 public:
  static constexpr Rate kLink = Rate::megabits(100);

  explicit TestNode(std::size_t members, Settings settings = {.uplink_hint = kLink, .downlink_hint = kLink})
      : node{settings, group_of(members, kAnn), 1, now},
        reports(members,
                {.uplink = kLink, .downlink = kLink, .output = kLink, .intake = kLink, .gathering = true}),
        mtus(members, SIZE_MAX),
        paths_(members),
        largest_(members) {
    for (Report& report : reports) report.terms = RelayTerms{kLink / members};
    run(1s);
  }

  void hear(MemberId from, const std::vector<Frame>& frames) {
    node.on_datagram({from, datagram_of(frames), now}, now);
  }

  void run(Duration span) {
    for (const Instant end = now + span; now < end; now += kStep) {
      if (now >= heartbeats_due_) send_heartbeats();
      for (const auto& [from, echo] : std::exchange(echoes_, {})) hear(from, {echo});
      Actions actions = node.poll(now);
      for (Train& train : actions.trains) receive(std::move(train));
      for (Extract& candidate : actions.candidates) candidates.push_back(std::move(candidate));
      for (const Read& read : actions.reads) reads.push_back(read);
      for (const Dispute& dispute : actions.disputes) disputes.push_back(dispute);
    }
  }

  template <typename Kind>
  std::vector<Kind> sent_to(MemberId peer) const {
    std::vector<Kind> frames;
    for (const Train& train : trains) {
      if (train.to != peer) continue;
      for (const Kind& frame : frames_in<Kind>(train)) frames.push_back(frame);
    }
    return frames;
  }
  MemberStatus status_of(MemberId member) const { return node.status(now).members[index_of(member)]; }

  Instant now = kStart;
  Multicast node;
  std::vector<Report> reports;
  std::vector<std::size_t> mtus;  // of the paths from Ann
  std::set<MemberId> followers;
  std::uint32_t run_of_peers = 0;
  std::function<void(MemberId, Probe::Echo&)> forge = [](MemberId, Probe::Echo&) {};
  std::vector<Train> trains;
  std::vector<Extract> candidates;
  std::vector<Read> reads;
  std::vector<Dispute> disputes;

 private:
  static constexpr Duration kStep = 1ms;

  void send_heartbeats() {
    heartbeats_due_ = now + 250ms;
    ++serial_;
    for (std::size_t peer = 1; peer < reports.size(); ++peer)
      hear(member_at(peer),
           {ControlMessage{.body = encode(Heartbeat{.run = run_of_peers,
                                                    .serial = serial_,
                                                    .report = reports[peer],

                                                    .datagram_largest = std::exchange(largest_[peer], 0),
                                                    .follows = followers.contains(member_at(peer))})}});
  }

  void receive(Train train) {
    const std::size_t size = train.datagram(0).size();
    if (size + Settings{}.datagram_overhead > mtus[index_of(train.to)]) return;
    largest_[index_of(train.to)] = std::max(largest_[index_of(train.to)], size);
    measure::Path& path = paths_[index_of(train.to)];
    for (const Probe& probe : frames_in<Probe>(train)) {
      path.on_probe(probe, now);
      Probe echo = path.probe(false, now);
      forge(train.to, *echo.echo);
      echoes_.emplace_back(train.to, echo);
    }
    trains.push_back(std::move(train));
  }

  std::vector<measure::Path> paths_;
  std::vector<std::size_t> largest_;
  std::vector<std::pair<MemberId, Probe>> echoes_;
  std::uint64_t serial_ = 0;
  Instant heartbeats_due_ = kStart;
};

}  // namespace tallyrun::multicast
