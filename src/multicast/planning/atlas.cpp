#include "multicast/planning/atlas.h"

#include "multicast/members/hubs.h"

namespace tallyrun::multicast {
namespace {

// Among fewer, every block needs nearly all relays, and no network gained. See journal/pivotal-voters.md.
constexpr std::size_t kMembersLeast = 11;
// A page is told when it changes, and in every so many heartbeats in case that one was lost.
constexpr std::uint64_t kHeartbeatsPerPage = 32;
// Solving takes about a millisecond, and a member may keep changing its word.
constexpr int kHeartbeatsPerSolution = 4;
// Beside a longer note, a page might not fit the datagram.
constexpr std::size_t kNoteBytesBesidePage = 700;

}  // namespace

void Atlas::on_group() {
  const std::size_t ids = context_.peers.size();
  pages_.resize(context_.group.members.size() >= kMembersLeast && is_small(context_) &&
                        ids <= Distances::kMembersMax
                    ? ids
                    : 0);
  pivots_.clear();
  is_ahead_ = false;
  solved_.reset();
  solved_at_ = kLongAgo;
}

void Atlas::on_heartbeat(MemberId author, const Heartbeat& heartbeat, bool has_restarted) {
  if (pages_.empty()) return;
  Page& known = pages_[index_of(author)];
  if (has_restarted) {
    known = {};
    solved_.reset();
  }
  known.serves_us_first = heartbeat.serves_first;
  if (!heartbeat.distances) return;
  if (known.distances.round_trips != heartbeat.distances->round_trips) solved_.reset();
  known.distances = *heartbeat.distances;
}

void Atlas::tell(MemberId addressee, Heartbeat& heartbeat) {
  heartbeat.serves_first = std::ranges::find(pivots_, addressee) != pivots_.end();
  if (pages_.empty() || heartbeat.version || heartbeat.note.size() > kNoteBytesBesidePage) return;
  const bool is_news = std::exchange(pages_[index_of(addressee)].edition_told, edition_) != edition_;
  if (is_news || (heartbeat.serial + index_of(addressee)) % kHeartbeatsPerPage == 0)
    heartbeat.distances = own();
}

// A figure stays until it is off by more than its rounding.
void Atlas::measure() {
  Bytes& round_trips = own().round_trips;
  bool is_news = round_trips.size() != pages_.size();
  round_trips.resize(pages_.size());
  for (const MemberId id : context_.neighbours) {
    const double units =
        std::min<double>(ratio(context_.peer(id).path.round_trip(), Distances::kUnit), UINT8_MAX);
    std::uint8_t& told = round_trips[index_of(id)];
    if (std::abs(units - told) <= 1) continue;
    told = static_cast<std::uint8_t>(std::lround(units));
    is_news = true;
  }
  if (!is_news) return;
  ++edition_;
  solved_.reset();
}

void Atlas::on_plan(bool is_full, Instant now) {
  if (pages_.empty()) return;
  const Timing& timing = context_.timing;
  measure();
  if (is_full) full_at_ = now;
  asked_.has_queues = now - full_at_ < timing.sanction();
  asked_.members.clear();
  asked_.waits.clear();
  const Duration step = timing.trips(1, 10);  // or every heartbeat would ask anew
  for (const Peer& peer : context_.peers) {
    const bool is_own = peer.id == context_.self();
    if (!is_own && !context_.is_live(peer, now)) continue;
    asked_.members.push_back(peer.id);
    asked_.waits.push_back(timing.wait_unusual((is_own ? context_.report : peer.report).lateness) / step *
                           step);
  }
  is_ahead_ = std::ranges::any_of(asked_.members, [&](MemberId id) { return page(id).serves_us_first; });
  if (solved_ == asked_ || now - solved_at_ < kHeartbeatsPerSolution * timing.heartbeat) return;
  solved_at_ = now;
  solved_ = asked_;
  solve(asked_);
}

// Nothing if a member has told none, as one of release 0.5.0, or if no quorum is up.
std::optional<Geography> Atlas::geography_of(const Question& question) const {
  const std::vector<MemberId>& members = question.members;
  Geography geography{.quorum = context_.group.quorum};
  const auto uplink_of = [&](MemberId id) {
    return id == context_.self() ? context_.report.uplink : context_.peer(id).report.uplink;
  };
  Rate uplinks;
  for (const MemberId reader : members) {
    const Bytes& round_trips = page(reader).distances.round_trips;
    if (round_trips.size() != pages_.size()) return std::nullopt;
    if (context_.peer(reader).votes) geography.voters.push_back(geography.to_reader.size());
    std::vector<Duration>& row = geography.to_reader.emplace_back();
    for (const MemberId other : members)
      row.push_back(std::min(round_trips[index_of(other)] * Distances::kUnit / 2, context_.timing.one_way()));
    if (reader == context_.self()) geography.from_relay = row;
    std::ranges::transform(row, question.waits, row.begin(), std::plus{});
    uplinks += uplink_of(reader);
  }
  if (geography.quorum == 0 || geography.voters.size() < geography.quorum) return std::nullopt;
  // A narrow uplink can afford its votes less often.
  const Rate narrow = uplinks / static_cast<double>(2 * members.size());
  std::stable_partition(geography.voters.begin(), geography.voters.end(),
                        [&](std::size_t voter) { return uplink_of(members[voter]) > narrow; });
  return geography;
}

void Atlas::solve(const Question& question) {
  const Timing& timing = context_.timing;
  const bool has_committee = std::ranges::any_of(context_.peers, &Peer::is_served_first);
  const Duration queue = question.has_queues && !has_committee ? timing.relay_wait_usual() : 0s;
  const std::optional<Geography> geography = geography_of(question);
  const Pivots found = geography ? find_pivots(*geography, queue) : Pivots{};
  pivots_.clear();
  for (const std::size_t voter : found.voters) {
    if (question.members[voter] != context_.self()) pivots_.push_back(question.members[voter]);
  }
  if (std::exchange(own().to_commit, found.to_commit) != found.to_commit) ++edition_;
}

// A relay that cannot tell yet counts as this one.
std::vector<Duration> Atlas::times_to_commit() const {
  std::vector<Duration> times;
  if (pages_.empty() || page(context_.self()).distances.to_commit == 0s) return times;
  times.reserve(pages_.size());
  for (const Page& each : pages_) {
    const Page& told = each.distances.to_commit > 0s ? each : page(context_.self());
    times.push_back(std::min(told.distances.to_commit, context_.timing.round_trip_max));
  }
  return times;
}

}  // namespace tallyrun::multicast
