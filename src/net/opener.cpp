#include "net/opener.h"

#include "net/socket_group.h"

namespace tallyrun::net {
namespace {

// A prime, so that a shard's peers spread over all. Two that share a lane only make each other's runs
// shorter.
constexpr std::size_t kLanes = 67;

}  // namespace

Opener::Opener(const Surroundings& surroundings) : surroundings_{surroundings}, lanes_(1) {}

Opener::Opener(const Surroundings& surroundings, const Shard& shard)
    : surroundings_{surroundings}, shard_{shard}, is_shard_{true} {
  while (lanes_.size() < kLanes) lanes_.push_back({multicast::Splicer{pool_}});
}

void Opener::open(const Message& message) {
  message.for_each_datagram([&](ByteView sealed) {
    // IPv6 carries a few bytes more than any node sends, or could send back.
    const std::optional<SealHeader> header =
        sealed.size() <= kMessageBytesMax ? read_seal_header(sealed) : std::nullopt;
    if (header && open(*header, sealed, message)) return;
    ++surroundings_.counters.datagrams_unreadable;
    if (header) surroundings_.on_unreadable(header->sender, message.arrived_at);
  });
  leave_message();
}

// So a train that came whole is copied only once.
void Opener::leave_message() {
  Lane* const lane = std::exchange(lane_in_message_, nullptr);
  if (lane != nullptr) lane->splicer.is_full() ? end_burst(*lane) : lane->splicer.keep_copy();
}

bool Opener::open(SealHeader header, ByteView sealed, const Message& message) {
  const std::size_t size = sealed.size() - kSealBytes;
  auto* const plaintext = const_cast<std::uint8_t*>(&sealed[kSealHeaderBytes]);
  Lane& lane = lane_of(header.sender);
  Opened::Run* run = open_run(lane, header);
  std::shared_ptr<Session> fetched;
  if (run == nullptr) {
    // The kernel steers a train by its first datagram, and anybody can put copies of others behind that.
    if (shard_of(header.sender, surroundings_.self, shard_.count) != shard_.index) return false;
    fetched = surroundings_.keyring.for_opening(header.sender, header.key_number, message.arrived_at);
    if (!fetched) return false;
  }
  Session& session = run != nullptr ? *run->session : *fetched;
  if (!lane.cipher.open(session.opening_key, sealed, plaintext)) return false;

  const std::optional<int> missed = session.admit(header.counter);
  if (!missed) {
    ++surroundings_.counters.datagrams_replayed;
    return true;
  }
  if (run == nullptr) {
    end_burst(lane);
    lane.run = opened_.runs.size();
    opened_.runs.push_back({std::move(fetched), message.peer});
    opened_.bytes += sizeof(Opened::Run);
  }
  keep(lane, header, {header.sender, {plaintext, size}, message.arrived_at, *missed});
  return true;
}

void Opener::keep(Lane& lane, SealHeader header, const Arrival& arrival) {
  Opened::Run& run = opened_.runs[lane.run];
  const bool is_data = header.key_number != kProbeKeyNumber && (header.counter & kPathMessage) == 0;
  if (is_data) run.data_flags |= header.counter;
  const bool is_spliced = is_data && is_shard_ && multicast::Splicer::takes(arrival.datagram);
  if (!is_spliced || !lane.splicer.has_room_for(arrival)) end_burst(lane);
  opened_.bytes += arrival.datagram.size();
  if (is_spliced) {
    if (lane_in_message_ != &lane) leave_message();
    lane_in_message_ = &lane;
    return lane.splicer.add(arrival);
  }
  Slice plaintext = is_shard_ ? Slice::copy_of(arrival.datagram) : Slice{nullptr, arrival.datagram};
  run.items.push_back(Opened::Datagram{std::move(plaintext), arrival.at, header.counter, arrival.missed});
  opened_.bytes += sizeof run.items.back();
}

void Opener::end_burst(Lane& lane) {
  if (lane.splicer.empty()) return;
  const auto& item = opened_.runs[lane.run].items.emplace_back(lane.splicer.finish());
  opened_.bytes += sizeof item + std::get<multicast::Burst>(item).overhead();
}

Opened::Run* Opener::open_run(const Lane& lane, SealHeader header) {
  if (lane.run >= opened_.runs.size()) return nullptr;
  Opened::Run& run = opened_.runs[lane.run];
  const bool goes_on = run.session->peer == header.sender && run.session->key_number == header.key_number;
  return goes_on ? &run : nullptr;
}

Opened Opener::take() {
  for (const Opened::Run& run : opened_.runs) end_burst(lane_of(run.session->peer));
  return std::exchange(opened_, {});
}

}  // namespace tallyrun::net
