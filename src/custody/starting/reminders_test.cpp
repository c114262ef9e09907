#include "custody/starting/reminders.h"

#include <gtest/gtest.h>

namespace tallyrun::custody {
namespace {

constexpr Periods kAmongAThousand{.heartbeat = 5s, .round_trip = 300ms};

int reminders_sent(std::size_t silent, const Periods& periods) {
  Reminders reminders;
  reminders.begin(periods, Instant{1h});
  int sent = 0;
  while (reminders.next_deadline() != kNever)
    sent += reminders.take_turn(silent, 1000, periods, reminders.next_deadline()) ? 1 : 0;
  return sent;
}

TEST(Reminders, GoToAFewEveryThreeRoundTripsAndThenStop) {
  EXPECT_EQ(reminders_sent(10, kAmongAThousand), 12);
}

TEST(Reminders, GoToEveryoneAtMostTwiceAHeartbeat) { EXPECT_EQ(reminders_sent(1000, kAmongAThousand), 4); }

TEST(Reminders, AreLeftToHeartbeatsThatAreAsQuick) {
  EXPECT_EQ(reminders_sent(10, {.heartbeat = 250ms, .round_trip = 300ms}), 0);
}

}  // namespace
}  // namespace tallyrun::custody
