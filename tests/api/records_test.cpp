#include <atomic>
#include <future>

#include "clients/cpp/record_producer.h"
#include "clients/cpp/record_reader.h"
#include "tests/api/fixture.h"

namespace tallyrun::tests {
namespace {

using client::RecordProducer;
using client::RecordReader;
using Answer = absl::StatusOr<client::RecordReceipt>;

void fail_on_unreadable(const client::Record&, const absl::Status& why) { ADD_FAILURE() << why; }
std::string text_of(const client::Record& record) { return std::string{as_text(record.payload.view())}; }

class Records : public Nodes {
 protected:
  std::unique_ptr<client::Producer> producer_with(const client::ProducerOptions& options) const {
    return must(
        client::Producer::open(client(0), must(ledger::read_key_file(member(0).producer_key)), options));
  }
};

TEST_F(Records, AreReadOnceWhereTheirReceiptsSayWhileNodesAreKilledUnderLoad) {
  using ByPlace = std::map<std::pair<ledger::Sequence, std::uint32_t>, std::string>;
  start_network(3);
  auto reading = std::async(std::launch::async, [node = client(1)] {
    client::Subscriber subscriber{node, {}};
    RecordReader reader{subscriber, fail_on_unreadable};
    ByPlace read;
    for (auto record = must(reader.next()); text_of(record) != "end"; record = must(reader.next()))
      EXPECT_TRUE(read.try_emplace({record.sequence, record.index}, text_of(record)).second);
    return read;
  });

  ByPlace saved;
  std::atomic<std::size_t> sent = 0, answered = 0;
  const auto batches = producer_with({.patience = 10min});
  RecordProducer records{
      *batches, {.batch_bytes = 2000, .buffer_bytes = 100'000, .compression = client::Compression::kZstd}};
  const auto load = [&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const std::string text = "pay " + std::to_string(sent++);
      records.send(text, [&, text](const Answer& answer) {
        ++answered;
        if (answer.ok()) saved[{answer->batch.sequence, answer->index}] = text;
      });
    }
  };
  {
    const std::jthread one{load}, another{load};
    for (const std::size_t victim : {0, 1, 0}) {
      EXPECT_TRUE(
          counts_down([&, goal = answered + 10'000] { return goal - std::min(goal, answered.load()); }));
      kill(victim);
      start(victim);
    }
  }
  EXPECT_EQ(records.flush(), absl::OkStatus());
  records.send("end");
  EXPECT_EQ(records.await(v1::LEVEL_COMMITTED), absl::OkStatus());
  EXPECT_EQ(saved.size(), sent);
  EXPECT_TRUE(reading.get() == saved);
}

TEST_F(Records, OfAHalfReadBatchAreNeitherSkippedNorRepeated) {
  start_network(1);
  const auto batches = producer(0);
  for (const auto& texts : {std::vector{"a"}, {"b", "c"}}) {
    RecordProducer records{*batches, {.linger = Duration::max()}};
    for (const char* text : texts) records.send(text);
  }
  v1::SubscribeRequest request;
  request.set_consumer("ledger");
  std::map<MemberId, client::HalfRead> half_read;
  for (const std::string text : {"a", "b", "c"}) {
    client::Subscriber subscriber{client(0), request};
    RecordReader reader{subscriber, fail_on_unreadable, half_read};
    EXPECT_EQ(text_of(must(reader.next())), text);
    ASSERT_EQ(reader.cursor().of(member(0).id).next, text == "c" ? 3 : 2);
    ASSERT_EQ(client(0).commit("ledger", reader.cursor()), absl::OkStatus());
    half_read = reader.half_read();
    EXPECT_EQ(half_read.size(), text == "b" ? 1 : 0);
  }
}

TEST_F(Records, OfABatchThatHasReplacedAHalfReadOneAreNotSkipped) {
  start_network(1);
  const auto batches = producer(0);
  RecordProducer records{*batches, {.linger = Duration::max()}};
  for (const char* text : {"a", "b"}) records.send(text);
  ASSERT_EQ(records.flush(), absl::OkStatus());
  client::Subscriber subscriber{client(0), {}};
  RecordReader reader{
      subscriber, fail_on_unreadable, {{member(0).id, {.sequence = 1, .count = 1, .hash = {1}}}}};
  for (int count = 0; count < 2; ++count) EXPECT_TRUE(absl::IsFailedPrecondition(reader.next().status()));
}

TEST_F(Records, GoOnAfterAPlainBatchAndABadEnvelopeAndNeedNoFlush) {
  start_network(1);
  const auto batches = producer(0);
  for (const char* payload : {"plain", "\x89TRE"}) must(batches->save(payload));
  RecordProducer records{*batches};
  records.send("pay");

  std::vector<std::string> unreadable;
  client::Subscriber subscriber{client(0), {}};
  RecordReader reader{subscriber,
                      [&](const auto& batch, const auto&) { unreadable.push_back(text_of(batch)); }};
  EXPECT_EQ(text_of(must(reader.next())), "pay");
  EXPECT_THAT(unreadable, testing::ElementsAre("plain", "\x89TRE"));
}

TEST_F(Records, ThatFailAreToldOfByFlushOrElseAtTheEnd) {
  start_network(1);
  const auto batches = producer_with({.patience = 100ms, .patience_in_doubt = 100ms});
  kill(0);
  testing::internal::CaptureStderr();
  {
    RecordProducer records{*batches};
    records.send(std::string(client::kRecordBytesMax + 1, 'x'));
    EXPECT_TRUE(absl::IsInvalidArgument(records.flush()));
    records.send("a");
    records.send("b");
  }
  EXPECT_THAT(testing::internal::GetCapturedStderr(), testing::HasSubstr("2 records got no receipt"));
}

TEST_F(Records, InDoubtAreSavedOnceByRepeatingTheirEnvelope) {
  start_network(1);
  absl::Status unknown;
  {
    const auto batches = producer_with({.patience = 3s, .patience_in_doubt = 1s});
    // Under one number, since its patience may run out on a slow host.
    ASSERT_TRUE(eventually([&] {
      bool is_saved = false;
      batches->repeat(1, "connected", [&](const auto& receipt) { is_saved = receipt.ok(); });
      batches->flush();
      return is_saved;
    }));
    process(0).signal(SIGSTOP);
    RecordProducer records{*batches};
    records.send("pay");
    unknown = records.flush();
    process(0).signal(SIGCONT);
  }
  ASSERT_TRUE(absl::IsUnknown(unknown)) << unknown;
  const std::string envelope = client::envelope_in_doubt(unknown).value_or("");
  EXPECT_EQ(as_text(must(client::unpack_records(envelope)).at(0).view()), "pay");
  const auto batches = producer(0);
  batches->repeat(client::number_in_doubt(unknown).value_or(0), envelope,
                  [](const auto& receipt) { EXPECT_EQ(receipt.value_or(ledger::Receipt{}).sequence, 2); });
  batches->flush();
  EXPECT_EQ(must(batches->save("next")).sequence, 3);
}

}  // namespace
}  // namespace tallyrun::tests
