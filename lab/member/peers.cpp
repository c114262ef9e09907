#include "lab/member/peers.h"

#include "base/try.h"
#include "ledger/roster_file.h"

namespace tallyrun::lab::member {
namespace {

constexpr std::size_t kPieceBytes = 60'000;
constexpr Duration kDetourMax = 100ms;  // by which one relay's way is longer than another's
constexpr Duration kTurn = 1ms;
constexpr Duration kCredit = 10ms;  // of a paced sender that is late
constexpr std::size_t kCoresPerThread = 3;

}  // namespace

absl::StatusOr<std::unique_ptr<Peers>> Peers::start(const scenario::Scenario& scenario,
                                                    const node::Layout& layout, Traffic traffic) {
  const absl::StatusOr<ledger::Roster> roster = ledger::read_roster_file(layout.roster);
  TALLYRUN_TRY(roster);
  std::unique_ptr<Peers> peers{new Peers{std::make_shared<const ledger::Roster>(*roster), traffic}};
  peers->commons_.streams.resize(layout.members.size());
  peers->fetched_.resize(layout.members.size());
  for (const scenario::Site& site : std::span{scenario.sites}.subspan(1)) peers->offered_ += site.offered;
  for (const node::LaidOutMember& member : layout.members) {
    if (member.id != kNode) TALLYRUN_TRY(peers->add(scenario, member));
  }

  const std::size_t threads = std::clamp<std::size_t>(std::thread::hardware_concurrency() / kCoresPerThread,
                                                      1, peers->stand_ins_.size());
  peers->crews_making_ = threads;
  for (std::size_t thread = 0; thread < threads; ++thread) {
    Crew crew{.random = Random{scenario.seed + thread}};
    for (std::size_t index = thread; index < peers->stand_ins_.size(); index += threads)
      crew.members.push_back(&peers->stand_ins_[index]);
    peers->threads_.emplace_back(
        [all = peers.get(), crew](const std::stop_token& stop) { all->run(crew, stop); });
  }
  return peers;
}

absl::Status Peers::add(const scenario::Scenario& scenario, const node::LaidOutMember& member) {
  const auto key = ledger::read_key_file(member.config.key),
             producer_key = ledger::read_key_file(member.producer_key);
  TALLYRUN_TRY(key);
  TALLYRUN_TRY(producer_key);
  auto transport = net::Transport::open({.self = member.id,
                                         .listen = member.config.listen,
                                         .resources = {.socket_buffer_bytes = 32 << 20},
                                         .complain = [](std::string_view, const std::string&) {}},
                                        roster_, *key);
  TALLYRUN_TRY(transport);
  const std::size_t index = index_of(member.id);
  commons_.streams[index] = std::make_unique<Stream>(
      scenario, *roster_, member.id, Stream::Keys{*key, *producer_key}, traffic_.block_batches);
  const Rate demand = scenario.sites[index].offered;
  stand_ins_.emplace_back(*roster_, commons_, member.id, demand, *std::move(transport));
  return absl::OkStatus();
}

bool Peers::are_ready() const {
  return std::ranges::all_of(stand_ins_, [](const StandIn& peer) { return peer.totals().ready.load(); });
}

bool Peers::have_timed_relaying_since(Instant instant) const {
  return std::ranges::any_of(
      stand_ins_, [instant](const StandIn& peer) { return peer.totals().relay_sampled.load() > instant; });
}

std::uint64_t Peers::total(std::atomic<std::uint64_t> StandIn::Totals::*counter) const {
  std::uint64_t sum = 0;
  for (const StandIn& peer : stand_ins_) sum += peer.totals().*counter;
  return sum;
}

void Peers::run(Crew crew, const std::stop_token& stop) {
  ::pthread_setname_np(::pthread_self(), "stand-ins");
  while (!stop.stop_requested()) {
    const Instant now = Instant::clock::now();
    for (StandIn* peer : crew.members) peer->poll();
    if (load_ended_ && std::exchange(crew.is_making, false)) --crews_making_;
    if (crew.is_making && now >= zero_.load()) make_blocks(crew, now);
    while (!crew.under_way.empty() && crew.under_way.begin()->first <= now)
      send(crew, crew.under_way.extract(crew.under_way.begin()).mapped());
    if (crew.members.front() == &stand_ins_.front()) {
      leave_room_for_own_stream(now);
      catch_up(now);
    }
    std::this_thread::sleep_until(now + kTurn);
  }
}

void Peers::make_blocks(Crew& crew, Instant now) {
  for (StandIn* origin : crew.members) {
    const Rate allowed = commons_.backpressure.intake() * (origin->demand() / offered_);
    const std::size_t before = origin->stream().batches();
    while (const std::optional<Piece> block = origin->stream().next_block(zero_, now, allowed)) {
      for (std::size_t at = 0; at < block->bytes.size(); at += kPieceBytes) {
        const Slice bytes = block->bytes.part(at, std::min(kPieceBytes, block->bytes.size() - at));
        crew.under_way.emplace(now + crew.random.up_to(kDetourMax),
                               Piece{block->origin, block->offset + at, bytes, block->block});
      }
    }
    batches_made_ += origin->stream().batches() - before;
  }
}

void Peers::send(Crew& crew, const Piece& piece) {
  StandIn& origin = stand_ins_[index_of(piece.origin) - 1];
  const Instant now = Instant::clock::now();
  origin.stream().on_sent(piece, now);
  if (commons_.backpressure.is_muted()) return;
  if (!is_first_hop_due(piece.bytes.size(), now))
    return crew.members[crew.random.below(crew.members.size())]->send(multicast::Leg::kFanOut, piece);
  origin.stream().on_first_hop(piece, now);
  origin.send(multicast::Leg::kFirstHop, piece);
}

// They are evenly spaced, so that the queue of a full uplink does not pass for the node's own delay.
bool Peers::is_first_hop_due(std::size_t bytes, Instant now) {
  const Rate rate = traffic_.first_hops * commons_.backpressure.relay_factor();
  Instant due = first_hop_due_;
  return now >= due && first_hop_due_.compare_exchange_strong(
                           due, std::max(due, now - kCredit) + rate.time_for(static_cast<double>(bytes)));
}

void Peers::leave_room_for_own_stream(Instant now) {
  const std::uint64_t before = std::exchange(own_bytes_, total(&StandIn::Totals::own_bytes));
  const auto copies = static_cast<double>(stand_ins_.size() - 1);
  const Duration used = traffic_.first_hops.time_for(static_cast<double>(own_bytes_ - before) / copies);
  for (Instant due = first_hop_due_;
       !first_hop_due_.compare_exchange_weak(due, std::max(due, now - kCredit) + used);)
    continue;
}

// It skips ahead wherever the trimming would overtake it.
void Peers::catch_up(Instant now) {
  if (traffic_.catching_up == Rate{}) return;
  for (std::size_t tried = 0; now >= fetch_due_ && tried < stand_ins_.size(); ++tried) {
    const std::size_t turn = fetch_turn_++ % stand_ins_.size();
    const Offset oldest = stand_ins_[turn].oldest_kept();
    const Offset begin = std::max(fetched_[turn], oldest);
    if (begin + multicast::kRequestBytesMax > stand_ins_[turn].held_by_node()) continue;
    fetched_[turn] = begin + multicast::kRequestBytesMax;
    stand_ins_.front().request(member_at(turn + 1), {begin, fetched_[turn]});
    fetch_due_ =
        std::max(fetch_due_, now - kCredit) + traffic_.catching_up.time_for(multicast::kRequestBytesMax);
  }
}

}  // namespace tallyrun::lab::member
