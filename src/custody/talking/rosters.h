#pragma once

#include "custody/talking/parcels.h"

namespace tallyrun::custody {

// Fetches, checks and stores newer rosters, and hands on the present one.
class Rosters {
 public:
  using Shared = std::shared_ptr<const ledger::Roster>;

  // The stored roster, if it is a successor of the configured one.
  static Shared newest(const store::Archive& archive, Shared configured);

  Rosters(Context& context, Parcels& parcels, std::function<void(Instant now)> on_change)
      : context_{context}, parcels_{parcels}, on_change_{std::move(on_change)} {}

  // Offering the present roster again is no error.
  absl::Status adopt(Shared roster, Instant now);
  void on_heard_of(std::uint64_t version, MemberId holder, Instant now);
  void on_want(MemberId peer, const Want& want);
  void on_fetched(MemberId holder, ByteView document, Instant now);
  void tick();

 private:
  Context& context_;
  Parcels& parcels_;
  std::function<void(Instant now)> on_change_;
  Bytes encoded_;  // once somebody has asked for it
  bool unstored_ = false;
  // So that a member who boasts of a roster that it lacks does not keep a real one out.
  std::map<MemberId, Instant> asked_at_;
};

}  // namespace tallyrun::custody
