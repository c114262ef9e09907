#include "multicast/planning/lineup.h"

#include <numeric>

#include "multicast/planning/receiver_floor.h"

namespace tallyrun::multicast {
namespace {

// A receiver is taken to have as much memory as we do, but no more than it would have by default. That leaves
// large blocks so many bytes, or so much time of its downlink.
constexpr double kRoomDefault = 38e6;
constexpr Duration kRoomDefaultTime = 600ms;
// A place is good for this many times as long as its bytes would take at our fair rate. Among blocks of one
// size, the last in line waits once that long. But a narrow uplink cannot use the shares that it is lent, so
// the time that those ahead need on their own uplinks counts, if it is longer.
constexpr double kPatience = 2;

std::size_t room_at_receivers(const Context& context, std::span<const plan::Site> sites) {
  const Rate narrowest = std::ranges::min(sites, {}, &plan::Site::downlink).downlink;
  const double by_default = std::max(kRoomDefault, narrowest.bytes_in(kRoomDefaultTime));
  return static_cast<std::size_t>(
      std::min(static_cast<double>(context.memory_for_receiving()) * 2 / 3, by_default));
}

}  // namespace

bool Lineup::follow(Range tail, Range next, Instant now) {
  // Smaller ones, of all origins together, take no more than the half that staggered blocks leave unused.
  const std::size_t large = room_ / 2 / context_.group.members.size();
  const Turn before = turn();
  if (large_end_ != next.end) large_end_ = next.size() > large ? std::optional{next.end} : std::nullopt;
  std::optional<Subject> subject;
  if (large_end_) subject = Subject{false, *large_end_};
  if (const Subject stuck{true, tail.begin}; tail.size() > large && stuck != given_up_) subject = stuck;
  if (std::exchange(subject_, subject) == subject) return turn() != before;

  own_.reset();
  if (subject) take_place(subject->is_tail ? tail : next, now);
  return turn() != before || anyone_waits() || !find_waiting(line(now)).empty();
}

void Lineup::take_place(Range range, Instant now) {
  const std::vector<MemberId> others = line(now);
  const std::uint32_t last = others.empty() ? 0 : place_of(others.back())->ticket;
  own_ = Place{.ticket = is_for_tail() ? 0 : std::max(last, last + 1),
               .bytes = std::min<std::size_t>(range.size(), context_.settings.block_bytes_max)};
  const auto bytes = static_cast<double>(own_->bytes);
  patience_bytes_ = kPatience * bytes;
  time_ahead_ = {};
  lead_bytes_ = std::clamp(lead_bytes_, -bytes, patience_bytes_) + bytes;
}

Turn Lineup::turn() const {
  const bool we_wait = waits(context_.self());
  return {.for_tail = !we_wait, .for_next_block = !large_end_ || (!we_wait && !is_for_tail())};
}

std::vector<MemberId> Lineup::line(Instant now) const {
  std::vector<MemberId> line;
  for (const Peer& peer : context_.peers) {
    if (place_of(peer.id) && (peer.id == context_.self() || context_.is_live(peer, now)))
      line.push_back(peer.id);
  }
  std::ranges::stable_sort(line, {}, [&](MemberId member) { return place_of(member)->ticket; });
  return line;
}

std::vector<MemberId> Lineup::find_waiting(std::span<const MemberId> line) const {
  std::vector<MemberId> waiting;
  std::size_t ahead = 0;
  for (const MemberId member : line) {
    const Place& place = *place_of(member);
    if (ahead >= room_ && !place.is_spent) waiting.push_back(member);
    ahead += std::min(place.bytes, context_.settings.block_bytes_max);
  }
  std::ranges::sort(waiting);
  return waiting;
}

Duration Lineup::time_of_those_ahead(Instant now) const {
  constexpr Rate kUplinkMin = Rate::megabits(0.1);  // no honest member reports less
  Duration time{};
  for (const MemberId member : line(now)) {
    if (member == context_.self()) break;
    const std::size_t bytes = std::min(place_of(member)->bytes, context_.settings.block_bytes_max);
    const Rate uplink = context_.peer(member).report.uplink;
    if (uplink >= kUplinkMin) time += uplink.time_for(static_cast<double>(bytes));
  }
  return time;
}

// Among honest members a block makes up for its wait with the shares that it is lent, and so keeps its lead.
void Lineup::spend_patience(std::vector<plan::Site> sites, Rate floor, Duration span) {
  sites.front().demand = sites.front().uplink;
  const std::vector<Rate> fair = plan::guarded_rates(sites);
  const Rate total = std::accumulate(fair.begin(), fair.end(), Rate{});
  const Rate least = std::min(fair.front() * (total > floor ? floor / total : 1),
                              context_.settings.stream_rate_max * ReceiverFloor::kPart);
  lead_bytes_ -= least.bytes_in(span);
  if (!waits(context_.self()) && !is_for_tail()) return;
  const Rate of_the_line =
      time_ahead_ > 0s ? Rate::of(static_cast<double>(own_->bytes), time_ahead_) : kUnlimited;
  patience_bytes_ -= std::min(fair.front(), of_the_line).bytes_in(span);
  own_->is_spent = patience_bytes_ <= 0 || (lead_bytes_ <= 0 && !is_for_tail());
  if (own_->is_spent && is_for_tail()) given_up_ = subject_;
}

void Lineup::apply(std::span<const MemberId> members, std::vector<plan::Site>& sites, Rate floor,
                   Instant now) {
  room_ = room_at_receivers(context_, sites);
  const Duration span = now - std::exchange(applied_at_, now);
  if (own_) {
    time_ahead_ = std::max(time_ahead_, time_of_those_ahead(now));
    spend_patience(sites, floor, span);
  }
  const std::vector<MemberId> line = this->line(now);
  size_ = line.size();
  waiting_ = find_waiting(line);
  if (waiting_.empty()) return;

  double weight_waiting = 0, weight_sending = 0;
  for (const MemberId member : line)
    (waits(member) ? weight_waiting : weight_sending) += context_.peer(member).weight;
  for (std::size_t i = 0; i < members.size(); ++i) {
    if (waits(members[i])) {
      sites[i].demand = {};
    } else if (place_of(members[i]) && weight_sending > 0) {
      sites[i].weight *= 1 + weight_waiting / weight_sending;
    }
  }
}

}  // namespace tallyrun::multicast
