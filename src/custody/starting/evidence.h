#pragma once

#include "custody/keeping/memory.h"
#include "custody/state/context.h"

namespace tallyrun::custody {

// What a starting node knows of its own past: from its disk, and from what it has signed and others have
// kept. Nobody else's word counts, so no member can make it doubt a disk that is current.
class Evidence {
 public:
  Evidence(const Context& context, const OwnMemory& disk)
      : context_{context}, incarnation_{disk.incarnation}, counter_{disk.counter} {}

  // These are true if they show that the disk is old.
  [[nodiscard]] bool add(const Attestation& attestation, bool recovering) {
    const bool is_news = attestation.incarnation > incarnation_ || attestation.counter > counter_;
    const bool is_latest = attestation.counter > latest_.counter;
    if (!(is_news || (recovering && is_latest)) || !attestation.is_signed_by(context_.self, *context_.roster))
      return false;
    incarnation_ = std::max(incarnation_, attestation.incarnation);
    counter_ = std::max(counter_, attestation.counter);
    if (is_latest) latest_ = attestation;
    return is_news;
  }
  [[nodiscard]] bool add(const ledger::Seal& seal) {
    const bool is_beyond = seal.height > context_.archive.extent(context_.self).end.height;
    if (!is_beyond && seal.incarnation <= incarnation_) return false;
    if (!seal.signed_by(context_.network, context_.roster->keys_of(context_.self))) {
      // A retired key proves no more than the governors have said: that the stream was once so long.
      const ledger::Member* self = context_.roster->find(context_.self);
      return is_beyond && self != nullptr && seal.signed_by(context_.network, self->keys_at(seal.height));
    }
    incarnation_ = std::max(incarnation_, seal.incarnation);
    return true;
  }
  // After a recovery the disk is current again, so what was news before is none any more.
  void on_recovered(const OwnMemory& disk) {
    incarnation_ = disk.incarnation;
    counter_ = disk.counter;
  }

  // The highest that it has had before this start.
  ledger::Incarnation incarnation() const { return incarnation_; }
  std::uint64_t counter() const { return counter_; }
  // By the latest attestation that was shown while it recovered.
  const std::vector<ConsumerTag>& consumers() const { return latest_.consumers; }

 private:
  const Context& context_;
  ledger::Incarnation incarnation_;
  std::uint64_t counter_;
  Attestation latest_;
};

}  // namespace tallyrun::custody
