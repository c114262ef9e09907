#include "lab/load/subscriber.h"

#include "scenario/load.h"

namespace tallyrun::lab {

Subscriber::Subscriber(std::uint64_t seed, std::size_t sites, SiteHistory& history, ReadMode mode)
    : history_{history}, mode_{mode}, payloads_{seed}, sequences_(sites) {}

void Subscriber::delivered(const Batch& batch, Sighting sighting) {
  Delivery delivery{.seen = sighting,
                    .sequence = static_cast<std::uint32_t>(batch.sequence),
                    .serial = static_cast<Serial>(batch.serial),
                    .origin = static_cast<std::uint16_t>(batch.origin)};
  const bool plausible = batch.origin < sequences_.size() && delivery.sequence == batch.sequence &&
                         delivery.serial == batch.serial &&
                         batch.signature.size() == scenario::kSignatureBytes;
  if (plausible) {
    if (payloads_.match(batch.origin, delivery.serial, batch.payload)) {
      delivery.mark = mark_of(tag_of(batch.signature));
    }
    sequences_[batch.origin].store(delivery.sequence, std::memory_order_relaxed);
  }
  (mode_ == ReadMode::kTentative ? history_.tentative : history_.deliveries).push_back(delivery);
  punctuality_.count(sighting.at - sighting.absent);
  ++count_;
  bytes_ += batch.payload.size() + batch.signature.size();
}

void Subscriber::retract(std::uint32_t origin, std::uint32_t sequence) {
  history_.retractions.push_back({history_.tentative.size(), origin, sequence});
  sequences_[origin] = sequence - 1;
}

}  // namespace tallyrun::lab
