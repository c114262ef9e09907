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

  // A start whose counter the disk has passed is no news: the stream has gone on without it, and it need only
  // be outbid.
  bool is_news(const Attestation& attestation, bool recovering) const {
    return (attestation.incarnation > incarnation_ || attestation.counter > counter_) &&
           (attestation.counter >= counter_ || recovering);
  }
  // These are true if they show that the disk is old.
  [[nodiscard]] bool add(const Attestation& attestation, bool recovering) {
    const bool shows_old = is_news(attestation, recovering);
    if (!(shows_old || attestation.incarnation > incarnation()) ||
        !attestation.is_signed_by(context_.self, *context_.roster))
      return false;
    attested_ = std::max(attested_, attestation.incarnation);
    if (!shows_old) return false;
    incarnation_ = std::max(incarnation_, attestation.incarnation);
    counter_ = std::max(counter_, attestation.counter);
    return true;
  }
  [[nodiscard]] bool add(const ledger::Seal& seal) {
    const bool is_beyond = seal.height > context_.archive.extent(context_.self).end.height;
    if (!is_beyond && seal.incarnation <= incarnation_) return false;
    if (!is_signed(seal)) return is_beyond && stands_though_retired(seal);
    incarnation_ = std::max(incarnation_, seal.incarnation);
    return true;
  }
  // A retired key proves no more than the governors have said: that the stream was once so long.
  bool stands_though_retired(const ledger::Seal& seal) const {
    const ledger::Member* self = context_.roster->find(context_.self);
    return self != nullptr && !is_signed(seal) &&
           seal.signed_by(context_.network, self->keys_at(seal.height));
  }
  bool is_own(const ledger::Seal& seal) const { return is_signed(seal) || stands_though_retired(seal); }
  // After a recovery the disk is current again, so what was news before is none any more.
  void on_recovered(const OwnMemory& disk) {
    incarnation_ = disk.incarnation;
    counter_ = disk.counter;
  }

  // The highest that it has had before this start.
  ledger::Incarnation incarnation() const { return std::max(incarnation_, attested_); }
  std::uint64_t counter() const { return counter_; }

 private:
  bool is_signed(const ledger::Seal& seal) const {
    return seal.signed_by(context_.network, context_.roster->keys_of(context_.self));
  }

  const Context& context_;
  ledger::Incarnation incarnation_, attested_ = 0;
  std::uint64_t counter_;
};

}  // namespace tallyrun::custody
