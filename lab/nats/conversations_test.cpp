#include "lab/nats/conversations.h"

#include <gtest/gtest.h>

#include "absl/strings/str_replace.h"
#include "scenario/parse.h"

namespace tallyrun::lab::nats {
namespace {

class NatsClients : public testing::Test {
 protected:
  // What the publisher sends in the first second.
  std::string publish_at(Rate pace) {
    open = publish(0, producer, pace);
    publishing = open();
    Bytes out;
    std::string sent;
    for (Moment now{}; now < 1s; now += 1ms, sent += as_text(out), out.clear()) {
      producer.advance(now);
      publishing->speak(out, now);
    }
    return sent;
  }

  const scenario::Scenario eight = *scenario::read("scenarios/eight.toml");
  SiteHistory origin, receiver;
  Producer producer{eight, 0, origin};
  Subscriber subscriber{eight.seed, eight.sites.size(), receiver};
  Opener open;
  std::unique_ptr<Conversation> publishing;
};

TEST_F(NatsClients, ASubscriberGetsWhatWasPublishedHoweverItIsCut) {
  const std::string relayed =
      absl::StrReplaceAll(publish_at(kUnlimited), {{"PUB batches ", "MSG batches 1 "}});
  const std::unique_ptr<Conversation> subscribing = subscribe(subscriber)();
  for (std::size_t at = 0; at < relayed.size(); at += 997) {
    ASSERT_TRUE(subscribing->hear(as_bytes(std::string_view{relayed}.substr(at, 997)), {}).ok());
  }
  ASSERT_GT(origin.offers.size(), 10U);
  ASSERT_EQ(receiver.deliveries.size(), origin.offers.size());
  for (const Delivery& delivery : receiver.deliveries) {
    EXPECT_EQ(delivery.sequence, kFirstSequence + delivery.serial);
    EXPECT_EQ(delivery.mark, mark_of(origin.offers[delivery.serial].tag));
  }
}

TEST_F(NatsClients, ABatchIsSavedWhenItsPingIsAnswered) {
  publish_at(kUnlimited);
  ASSERT_TRUE(publishing->hear(as_bytes("INFO {}\r\nPONG\r\nPING\r\nPONG\r\nPO"), {}).ok());
  EXPECT_EQ(producer.progress().saved, 2U);
  EXPECT_EQ(origin.offers[1].sequence, kFirstSequence + 1);
}

TEST_F(NatsClients, APublisherKeepsItsPace) {
  const Rate pace = eight.sites[0].offered / 4;
  EXPECT_NEAR(publish_at(pace).size(), pace.bytes_in(1s),
              eight.sites[0].batch_bytes.most + pace.bytes_in(50ms));
}

TEST_F(NatsClients, AnErrorEndsTheConnection) {
  EXPECT_FALSE(subscribe(subscriber)()->hear(as_bytes("-ERR 'Slow Consumer'\r\n"), {}).ok());
}

}  // namespace
}  // namespace tallyrun::lab::nats
