#include "multicast/members/vote_sender.h"

#include "multicast/members/hubs.h"
#include "base/experiment.h"

namespace tallyrun::multicast {
namespace {

// An interval's votes leave in this many batches: no burst, and few wake-ups. A few never are a burst.
constexpr int kStepsPerInterval = 8;
constexpr std::size_t kBatchMin = 16;
constexpr std::size_t kFrameHeadBytes = 4, kForwardedHeadBytes = 28;
// Less is not worth a frame's head.
constexpr std::size_t kRoomMin = 40;
// Of a link, as divisors. On a narrow one, votes are as rare as it takes to stay within the larger.
constexpr int kLargestPart = 8, kTriflingPart = 400;
// Often enough that nobody asks for them.
constexpr int kUnawaitedPerHeartbeat = 4;

}  // namespace

void VoteSender::on_group() { addressees_.resize(context_.peers.size()); }

void VoteSender::hurry_all() {
  ++news_;
  due_ = kLongAgo;
}

void VoteSender::hurry(MemberId peer) {
  addressees_[index_of(peer)].is_hurried = true;
  due_ = kLongAgo;
}

void VoteSender::on_heartbeat_sent(MemberId peer) {
  addressees_[index_of(peer)].repeats = true;
  if (news_ > 0) hurry(peer);
}

std::size_t VoteSender::text_bytes_max() const { return context_.datagram_bytes_safe - kForwardedHeadBytes; }

Bytes VoteSender::write(MemberId to, std::size_t room) {
  Addressee& addressee = addressees_[index_of(to)];
  Bytes text;
  addressee.is_hurried = !write_({to, room, std::exchange(addressee.repeats, false)}, text);
  addressee.news_told = news_;
  TALLYRUN_CHECK(text.size() <= room);
  return text;
}

// The slowest commits wait for far voters, so a near one has time to fill its frames. It takes the time that
// its votes save on the way. But not where datagrams get lost, since any commit may then be among the
// slowest.
double VoteSender::leisure_with(const Peer& peer) const {
  if (!KNOB("LEISURE", 1)) return 1;
  const double kOfFarthest = KNOB("FAR", 0.8), kMost = KNOB("MOST", 3);
  const std::vector<MemberId>& neighbours = context_.neighbours;
  if (neighbours.empty() || peer.report.sees_loss) return 1;
  const Duration far = context_.peer(neighbours[std::size_t(neighbours.size() * KNOB("Q", 0.9))]).path.round_trip();
  const Duration saved = std::max<Duration>(far - peer.path.round_trip(), 0s) / 2;
  return std::min(kOfFarthest + KNOB("SAVED", 1) * ratio(saved, usual_interval(peer)), kMost);
}

Duration VoteSender::usual_interval(const Peer& peer) const {
  return scaled(context_.timing.vote_interval(is_small(context_) || peer.report.is_hub()), KNOB("VOTES", 1));
}

// Among few members it is shorter, as far as that costs the links next to nothing.
Duration VoteSender::interval_after(const Peer& peer, std::size_t bytes) const {
  const auto time_on = [&](Rate link, std::size_t copies) {
    return link > Rate{} ? link.time_for(static_cast<double>(bytes * copies)) : 0s;
  };
  const Timing& timing = context_.timing;
  const std::size_t members = context_.group.members.size();
  // Queries go only to the voters.
  const bool is_query = peer.votes && !context_.peer(context_.self()).votes;
  const std::size_t addressees = is_query ? context_.voters : members;
  const Duration up = time_on(context_.report.uplink, addressees),
                 down = time_on(peer.report.downlink, context_.voters);
  const double leisure = leisure_with(peer);
  const Duration longest = scaled(usual_interval(peer), leisure);
  const Duration cheap =
      std::max(scaled(timing.vote_spacing(), static_cast<double>(members) * std::max(leisure, 1.0)),
               kTriflingPart * std::max(up, down));
  // One false word about its downlink must not silence us for long.
  return std::max(
      {std::min(cheap, longest), scaled(up, KNOB("PART", 8)), std::min(scaled(down, KNOB("PART", 8)), timing.heartbeat), std::min(scaled(up, KNOB("SOFT", 0)), scaled(Duration{1ms}, KNOB("SOFTMAX", 100)))});
}

void VoteSender::on_sent(MemberId to, std::size_t bytes, Instant now) {
  Addressee& addressee = addressees_[index_of(to)];
  const Peer& peer = context_.peer(to);
  const Duration interval = interval_after(peer, bytes + context_.settings.datagram_overhead);
  const bool is_awaited = is_small(context_) || peer.report.awaits_votes;
  addressee.rides_from = now + interval - std::min(interval, usual_interval(peer)) / 2;
  if (KNOB("RIDE", 0)) addressee.rides_from = now + std::min(interval, scaled(std::max(context_.report.uplink > Rate{} ? context_.report.uplink.time_for(double(bytes + context_.settings.datagram_overhead) * context_.group.members.size()) : 0s, Duration{10us}), KNOB("RIDE", 0)));
  addressee.due =
      now + std::max(interval, is_awaited ? 0s : context_.timing.heartbeat / kUnawaitedPerHeartbeat);
}

// They fill the last datagram, and the rest get one more.
void VoteSender::ride(Train& train, Instant now) {
  const Addressee& addressee = addressees_[index_of(train.to)];
  if (!has_news(addressee) || now < addressee.rides_from ||
      train.datagrams.size() + 2 * train.datagram_bytes > kTrainBytesMax ||
      !router_.needs_no_forwarder(context_.peer(train.to), now))
    return;
  const std::size_t room = train.count() * train.datagram_bytes - train.datagrams.size();
  const Bytes first =
      room < kRoomMin ? Bytes{} : write(train.to, std::min(room - kFrameHeadBytes, text_bytes_max()));
  const Bytes rest =
      has_news(addressee) && room < text_bytes_max() ? write(train.to, text_bytes_max()) : Bytes{};
  if (first.empty() && rest.empty()) return;
  TrainBuilder longer{train};
  for (const Bytes* text : {&first, &rest}) {
    if (!text->empty()) longer.add(ControlMessage{.kind = ControlMessage::Kind::kVotes, .body = *text});
  }
  train.datagrams = longer.finish();
  on_sent(train.to, first.size() + rest.size(), now);
}

void VoteSender::poll(Instant now) {
  if (now < next_deadline()) return;
  const std::vector<Group::Member>& members = context_.group.members;
  const Timing& timing = context_.timing;
  const Duration step =
      std::min(timing.vote_spacing() * static_cast<int>(members.size()), scaled(timing.vote_interval(true), std::min(1.0, KNOB("VOTES", 1)))) /
      kStepsPerInterval;
  const std::size_t batch = std::max(kBatchMin, members.size() / (kStepsPerInterval - 1));
  const std::size_t first = turn_;
  std::size_t sent = 0;
  due_ = kNever;
  for (std::size_t index = first; index < first + members.size(); ++index) {
    const MemberId to = members[index % members.size()].id;
    const Addressee& addressee = addressees_[index_of(to)];
    if (to == context_.self() || !has_news(addressee)) continue;
    const auto due = [&] { return addressee.due - step; };
    const Bytes text = now >= due() && sent < batch ? write(to, text_bytes_max()) : Bytes{};
    if (!text.empty()) {
      router_.send(to, ControlMessage::Kind::kVotes, text, /*urgent=*/true, now);
      on_sent(to, text.size(), now);
      turn_ = (index + 1) % members.size();
      ++sent;
    }
    if (has_news(addressee)) due_ = std::min(due_, due());
  }
  if (sent > 0 || due_ != kNever) next_step_ = now + step;
}

}  // namespace tallyrun::multicast
