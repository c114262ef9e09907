#include <gmock/gmock.h>
#include <sys/socket.h>

#include "lab/load/connection.h"
#include "lab/load/producer.h"
#include "lab/load/subscriber.h"

namespace tallyrun::lab {
namespace {

TEST(Payloads, MatchOnlyTheirOwnBatchWhole) {
  Payloads payloads{7};
  Bytes payload(20'001);
  payloads.fill(3, 5, payload);
  EXPECT_TRUE(Payloads{7}.match(3, 5, payload));
  EXPECT_FALSE(Payloads{8}.match(3, 5, payload));
  EXPECT_FALSE(payloads.match(4, 5, payload));
  EXPECT_FALSE(payloads.match(3, 6, payload));
  EXPECT_FALSE(payloads.match(3, 5, ByteView{payload}.first(20'000)));
  payload.back() ^= 1;
  EXPECT_FALSE(payloads.match(3, 5, payload));
}

TEST(Payloads, ShowAnyChangedByteAndSwappedPagesAndRepeatNoWord) {
  const Payloads payloads{7};
  Bytes payload(3 * 4096 + 23);
  std::set<std::uint64_t> words;
  for (Serial serial = 0; serial < 10; ++serial) {
    payloads.fill(3, serial, payload);
    for (Reader reader{payload}; reader.left() >= 8;)
      ASSERT_TRUE(words.insert(reader.fixed<std::uint64_t>()).second);
  }
  for (std::uint8_t& byte : payload) {
    ++byte;
    ASSERT_FALSE(payloads.match(3, 9, payload));
    --byte;
  }
  ASSERT_TRUE(payloads.match(3, 9, payload));
  std::swap_ranges(payload.begin(), payload.begin() + 4096, payload.begin() + 4096);
  EXPECT_FALSE(payloads.match(3, 9, payload));
}

TEST(Subscriber, RecordsAWrongPayloadAsSuch) {
  SiteHistory history;
  Subscriber subscriber{7, 4, history};
  Bytes payload(100), signature(64, 1);
  Payloads{7}.fill(3, 5, payload);
  subscriber.delivered({3, 1, 5, payload, signature}, {0s, 0s});
  subscriber.delivered({3, 2, 6, payload, signature}, {0s, 0s});
  EXPECT_EQ(history.deliveries[0].mark, mark_of(tag_of(signature)));
  EXPECT_EQ(history.deliveries[1].mark, kWrongPayload);
}

class ProducerTest : public testing::Test {
 protected:
  scenario::Scenario scenario{.measure = 10s, .sites = {{.offered = {1e5}, .batch_bytes = {1000, 1000}}}};
  SiteHistory history;
  Producer producer{scenario, 0, history};
};

TEST_F(ProducerTest, KeepsOfferingWhileNothingCanBeSentAndCountsThatAsRefused) {
  producer.advance(13s);
  EXPECT_GT(history.offers.size(), 800);
  EXPECT_EQ(producer.progress().refused, history.offers.size());
  EXPECT_TRUE(producer.progress().finished);
}

TEST_F(ProducerTest, GoesOnAfterTheLoadUntilEnoughIsSaved) {
  producer.owe(2, 12s);
  producer.advance(13s);
  producer.saved(producer.next(13s)->serial, 1, 1, {13s, 13s});
  producer.refused(producer.next(13s)->serial, {13s, 13s});
  producer.advance(13s);
  EXPECT_FALSE(producer.next(13s)) << "it must not flood a node that refuses";
  producer.advance(60s);
  EXPECT_FALSE(producer.progress().finished);
  producer.saved(producer.next(60s)->serial, 1, 2, {60s, 60s});
  producer.advance(90s);
  EXPECT_FALSE(producer.next(90s));
  EXPECT_TRUE(producer.progress().finished);
}

TEST_F(ProducerTest, PaysWhatItOwesOnlyWithBatchesThatFellDueSince) {
  producer.advance(1s);
  producer.owe(1, 1s);
  while (const auto attempt = producer.next(1s))
    producer.saved(attempt->serial, 1, attempt->serial + 1, {1s, 1s});
  EXPECT_EQ(producer.owed(), 1);
  producer.advance(2s);
  while (const auto attempt = producer.next(2s))
    producer.saved(attempt->serial, 1, attempt->serial + 1, {2s, 2s});
  EXPECT_EQ(producer.owed(), 0);
}

TEST_F(ProducerTest, RetriesWhatIsInDoubtEvenAfterItsDeadline) {
  producer.advance(1s);
  for (Serial serial = 0; serial < 3; ++serial) ASSERT_EQ(producer.next(1s)->serial, serial);
  producer.saved(1, 1, 1, {1s, 1s});
  producer.connection_lost();
  producer.advance(13s);
  EXPECT_FALSE(producer.progress().finished);
  EXPECT_EQ(producer.next(13s)->serial, 0);
  EXPECT_EQ(producer.next(13s)->serial, 2);
  EXPECT_FALSE(producer.next(13s));
  EXPECT_EQ(history.offers[2].sent, 1s);
}

TEST_F(ProducerTest, SendsWhatHasTimeLeftFirstButGivesUpNothingBeforeItsDeadline) {
  producer.advance(2s);
  EXPECT_GE(producer.next(2s)->patience, 500ms);
  std::size_t sent = 1;
  while (producer.next(2s)) ++sent;
  EXPECT_EQ(sent, history.offers.size());
}

TEST_F(ProducerTest, ComplainsOfASecondAnswer) {
  producer.advance(1s);
  const Serial serial = producer.next(1s)->serial;
  producer.saved(serial, 1, 1, {1s, 1s});
  producer.refused(serial, {1s, 1s});
  EXPECT_EQ(history.offers[serial].outcome, Outcome::kSaved);
  EXPECT_EQ(producer.complaints().size(), 1);
}

TEST_F(ProducerTest, IsLateByItsOwnDelayButNotByTheNodes) {
  for (Moment now{}; now <= 1s; now += 1ms) producer.advance(now);
  while (producer.next(1s)) continue;
  EXPECT_EQ(producer.punctuality().late, 0);
  producer.advance(2s);
  while (producer.next(2s)) continue;
  EXPECT_GT(producer.punctuality().late, 50);
}

struct Listener final : Conversation {
  explicit Listener(std::vector<Sighting>& sightings) : sightings{sightings} {}
  absl::Status hear(ByteView, Sighting sighting) override {
    sightings.push_back(sighting);
    return absl::OkStatus();
  }
  void speak(Bytes&, Moment) override {}

  std::vector<Sighting>& sightings;
};

TEST(Connection, BoundsWhenBytesCameHoweverLateItReadsAndComesBackAfterALoss) {
  const wan::Descriptor server{::socket(AF_INET, SOCK_STREAM, 0)};
  sockaddr_in address = *resolve("127.0.0.1:0");
  socklen_t size = sizeof address;
  ASSERT_EQ(::bind(server.get(), reinterpret_cast<sockaddr*>(&address), size), 0);
  ::getsockname(server.get(), reinterpret_cast<sockaddr*>(&address), &size);
  ::listen(server.get(), 1);

  const Clock clock;
  std::vector<Sighting> sightings;
  Connection connection{open_tcp_socket(), address, [&] { return std::make_unique<Listener>(sightings); }};
  Bytes buffer(1);
  for (int life = 0; life < 2; ++life) {
    ::usleep(60'000);
    connection.write(clock.now());
    wan::Descriptor peer{::accept(server.get(), nullptr, nullptr)};
    const Moment before = clock.now();
    ASSERT_EQ(::write(peer.get(), "ab", 2), 2);
    const Moment after = clock.now();
    peer = {};
    for (int read = 0; read < 3; ++read) {
      ::usleep(20'000);
      connection.read(clock, buffer);
    }
    ASSERT_EQ(sightings.size(), 2);
    EXPECT_LE(sightings[1].absent, before);
    EXPECT_GE(sightings[0].at, after);
    sightings.clear();
  }
}

}  // namespace
}  // namespace tallyrun::lab
