// All that a seed decides before its run begins.
#pragma once

#include "engine/engine.h"
#include "sim/fault/crew.h"
#include "sim/fault/network.h"
#include "sim/fault/profile.h"

namespace tallyrun::sim::fault {

struct Load {
  std::size_t batches = 0;  // of one producer, on average
  std::size_t payload_bytes_max = 0;
  std::size_t window = 0;  // of batches that a producer has in flight
  Duration patience{};     // until a submission's deadline
};

// When the governors turn the one order on.
enum class Order { kNever, kAtFirst, kInTheStorm };

struct Setup {
  Profile profile;
  std::size_t founders = 0;
  // Of the founders, and then of those who may join later.
  std::vector<Site> sites;
  std::vector<Pace> paces;
  std::vector<engine::Settings> settings;
  Duration retention = ledger::kDefaultRetention;
  Weather weather;
  Load load;
  Duration storm{};  // how long faults keep coming
  Order order = Order::kNever;
};

const Profile& draw_profile(Dice& dice);
Setup draw_setup(const Profile& profile, Dice& dice);
// With dice of its own, so that the other seeds keep their stories.
Order draw_order(const Setup& setup, bool is_forced, Dice dice);
// A small, fast network in good weather, for tests that bring their own faults.
Setup plain_setup(std::size_t founders);
std::string describe(const Setup& setup);

}  // namespace tallyrun::sim::fault
