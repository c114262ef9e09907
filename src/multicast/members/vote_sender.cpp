#include "multicast/members/vote_sender.h"

#include "multicast/members/hubs.h"

namespace tallyrun::multicast {
namespace {

// An interval's votes leave in this many batches: no burst, and few wake-ups. A few never are a burst.
constexpr int kStepsPerInterval = 8;
constexpr std::size_t kBatchMin = 16;
constexpr std::size_t kFrameHeadBytes = 4, kForwardedHeadBytes = 28;
// Less is not worth a frame's head.
constexpr std::size_t kRoomMin = 40;
// Of a link, as divisors. Votes are as rare as it takes to stay within the largest. To stay within the usual,
// they wait no longer than the promise can spare. See journal/quick-votes.md.
constexpr int kLargestPart = 8, kUsualPart = 32, kTriflingPart = 400;
// At most, since each frame costs both hosts a little.
constexpr int kRidesPerInterval = 4;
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
  addressee.is_hurried =
      !write_({to, room, std::exchange(addressee.repeats, false), addressee.is_thrifty}, text);
  addressee.news_told = news_;
  TALLYRUN_CHECK(text.size() <= room);
  return text;
}

// The relays share out the data, so what a narrow uplink spends on votes is missing from all of them
// together.
void VoteSender::average_uplinks(Instant now) {
  if (now - averaged_at_ < context_.timing.heartbeat) return;
  averaged_at_ = now;
  Rate sum = context_.report.uplink;
  for (const MemberId peer : context_.neighbours) sum += context_.peer(peer).report.uplink;
  uplink_mean_ = sum / static_cast<double>(context_.neighbours.size() + 1);
}

VoteSender::Cost VoteSender::cost_of(const Peer& peer, std::size_t bytes) const {
  const auto time_on = [&](Rate link, std::size_t copies) {
    return link > Rate{} ? link.time_for(static_cast<double>(bytes * copies)) : 0s;
  };
  // Queries go only to the voters, and are too rare to take much of all uplinks.
  const bool is_query = peer.votes && !context_.peer(context_.self()).votes;
  return {time_on(context_.report.uplink, is_query ? context_.voters : context_.group.members.size()),
          time_on(uplink_mean_, is_query ? 0 : context_.voters),
          time_on(peer.report.downlink, context_.voters)};
}

// Of a full relay, to each peer, with some slack. Zero if there is no train that votes could wait for.
// Among few members their own datagrams cost too little for that to gain anything.
Duration VoteSender::between_trains() const {
  constexpr double kUseOfFull = 0.8;
  const Report& own = context_.report;
  if (is_small(context_) || !own.offers_to_relay() || own.uplink_used <= own.uplink * kUseOfFull) return 0s;
  const Duration step =
      own.uplink.time_for(static_cast<double>(context_.datagram_bytes * context_.group.members.size()));
  return step < context_.timing.one_way() ? step * 5 / 4 : 0s;
}

// Our uplink serves all peers, so a frame counts for at most the mean one. A peer that has just been told all
// votes again would otherwise wait as if all had been, and that grows with the square of the members.
double VoteSender::part_that_counts(double frame_bytes) {
  if (is_small(context_)) return 1;
  const auto peers = static_cast<double>(std::max<std::size_t>(context_.neighbours.size(), 1));
  frame_bytes_mean_ += (frame_bytes - frame_bytes_mean_) / peers;
  return std::min(1.0, frame_bytes_mean_ / frame_bytes);
}

// The first blocks of a member that comes back reach the others at very different times, and each would hold
// up the votes that are bundled with its own. See journal/a-region-returns.md.
bool VoteSender::has_newcomers(Instant now) {
  if (std::exchange(neighbours_, context_.neighbours.size()) < context_.neighbours.size()) met_at_ = now;
  return now - met_at_ < context_.timing.settling();
}

void VoteSender::on_sent(MemberId to, std::size_t bytes, Instant now) {
  average_uplinks(now);
  const Timing& timing = context_.timing;
  const Peer& peer = context_.peer(to);
  const std::size_t frame_bytes = bytes + context_.settings.datagram_overhead;
  const Cost cost = cost_of(peer, frame_bytes);
  const Duration of_own_uplink = scaled(cost.own_uplink, part_that_counts(static_cast<double>(frame_bytes)));
  // One false word about its downlink must not silence us for long.
  const Duration affordable =
      std::max({kLargestPart * of_own_uplink, std::min(kLargestPart * cost.downlink, timing.heartbeat),
                std::min(kUsualPart * std::max(cost.mean_uplink, cost.downlink), timing.trips(1, 3))});
  // Among few members it is shorter, as far as that costs the links next to nothing.
  const Duration unhurried =
      std::min(timing.vote_interval(is_small(context_) || peer.report.is_hub()),
               std::max(timing.vote_spacing() * static_cast<int>(context_.group.members.size()),
                        kTriflingPart * std::max(cost.own_uplink, cost.downlink)));
  const Duration interval = std::max(affordable, unhurried);
  const bool is_awaited = is_small(context_) || peer.report.awaits_votes;
  Addressee& addressee = addressees_[index_of(to)];
  // A bundle waits for all its blocks, and the votes of one who is served first come long before them.
  addressee.is_thrifty = !has_newcomers(now) && !context_.peer(context_.self()).is_served_first;
  // There must be time left to find a train. See journal/shared-machines.md.
  const Duration search = unhurried / 2, widening = std::max<Duration>(between_trains() - search, 0s) / 2;
  addressee.rides_from =
      now + std::clamp(affordable, unhurried / kRidesPerInterval, interval - search) - widening;
  addressee.due =
      now + widening + std::max(interval, is_awaited ? 0s : timing.heartbeat / kUnawaitedPerHeartbeat);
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
      std::min(timing.vote_spacing() * static_cast<int>(members.size()), timing.vote_interval(true)) /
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
