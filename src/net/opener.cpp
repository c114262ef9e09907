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
    : surroundings_{surroundings}, shard_{shard}, arena_{shard.lent_bytes_max}, lanes_(kLanes) {}

void Opener::open(const Message& message) {
  message.for_each_datagram([&](ByteView sealed) {
    // IPv6 carries a few bytes more than any node sends, or could send back.
    const std::optional<SealHeader> header =
        sealed.size() <= kMessageBytesMax ? read_seal_header(sealed) : std::nullopt;
    if (header && open(*header, sealed, message)) return;
    ++surroundings_.counters.datagrams_unreadable;
    if (header) surroundings_.on_unreadable(header->sender, message.arrived_at);
  });
}

bool Opener::open(const SealHeader& header, ByteView sealed, const Message& message) {
  const std::size_t size = sealed.size() - kSealBytes;
  std::uint8_t* const plaintext =
      arena_ ? arena_->reserve(size) : const_cast<std::uint8_t*>(&sealed[kSealHeaderBytes]);
  Lane& lane = lanes_[index_of(header.sender) % lanes_.size()];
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
    lane.run = opened_.runs.size();
    run = &opened_.runs.emplace_back();
    run->session = std::move(fetched);
    run->source = message.peer;
    if (arena_) run->storage = arena_->block();
    run->may_be_kept = arena_ && arena_->may_be_kept();
  }
  run->datagrams.push_back({{plaintext, size}, message.arrived_at, header.counter, *missed});
  opened_.bytes += size + (run->datagrams.size() == 1 ? sizeof(Opened::Run) : sizeof(Opened::Datagram));
  if (arena_) arena_->commit(size);
  return true;
}

Opened::Run* Opener::open_run(const Lane& lane, const SealHeader& header) {
  if (lane.run >= opened_.runs.size()) return nullptr;
  Opened::Run& run = opened_.runs[lane.run];
  const bool goes_on = run.session->peer == header.sender && run.session->key_number == header.key_number &&
                       (!arena_ || run.storage.data() == arena_->block().data());
  return goes_on ? &run : nullptr;
}

Opened Opener::take() { return std::exchange(opened_, {}); }

}  // namespace tallyrun::net
