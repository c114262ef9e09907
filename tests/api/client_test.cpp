#include <fmt/core.h>
#include <sys/wait.h>

#include <atomic>
#include <future>
#include <thread>

#include "absl/strings/match.h"
#include "ledger/roster_file.h"
#include "ledger/validity.h"
#include "store/archive.h"
#include "tests/api/fixture.h"

namespace tallyrun::tests {
namespace {

using Client = Nodes;

// Submits without a pause until it is told to stop, and keeps what each receipt says.
class Load {
 public:
  explicit Load(std::unique_ptr<client::Producer> producer)
      : producer_{std::move(producer)}, thread_{[this](const std::stop_token& stop) { run(stop); }} {}

  [[nodiscard]] bool wait_for_receipts(std::size_t more) const {
    return counts_down([this, goal = answered_ + more] { return goal - std::min(goal, answered_.load()); });
  }

  // The payloads by sequence, with "end" as the last.
  std::vector<std::string> finish() {
    thread_ = {};
    producer_->flush();
    saved_[must(producer_->save("end")).sequence] = "end";
    EXPECT_EQ(saved_.rbegin()->first, saved_.size()) << "a batch was saved without a receipt, or twice";
    std::vector<std::string> payloads;
    payloads.reserve(saved_.size());
    for (const auto& [sequence, payload] : saved_) payloads.push_back(payload);
    return payloads;
  }

 private:
  void run(const std::stop_token& stop) {
    for (std::size_t number = 0; !stop.stop_requested(); ++number) {
      const std::string payload = std::to_string(number) + std::string(number % 2000, '.');
      producer_->submit(payload, [this, payload](const absl::StatusOr<ledger::Receipt>& receipt) {
        ++answered_;
        ASSERT_EQ(receipt.status(), absl::OkStatus());
        EXPECT_TRUE(saved_.emplace(receipt->sequence, payload).second);
      });
    }
  }

  std::map<ledger::Sequence, std::string> saved_;
  std::atomic<std::size_t> answered_ = 0;
  std::unique_ptr<client::Producer> producer_;
  std::jthread thread_;
};

std::vector<std::string> read_to_the_end(client::Subscriber& subscriber) {
  std::vector<std::string> payloads;
  while (payloads.empty() || payloads.back() != "end") {
    for (std::string& payload : read_payloads(subscriber, 1)) payloads.push_back(std::move(payload));
  }
  return payloads;
}

TEST_F(Client, SavesAndReadsEachBatchOnceWhileItsNodesAreKilledUnderLoad) {
  start_network(3);
  client::Subscriber subscriber{client(1), {}};
  auto read = std::async(std::launch::async, [&] { return read_to_the_end(subscriber); });
  Load load{producer(0)};
  for (const std::size_t victim : {0, 1, 0, 0, 1, 0}) {
    EXPECT_TRUE(load.wait_for_receipts(2000));
    kill(victim);
    start(victim);
  }
  const std::vector<std::string> saved = load.finish();
  EXPECT_TRUE(read.get() == saved);
}

// What a thief with the node's key, but no producer's, can write into its empty origin log.
void invent_a_payment(const node::LaidOutMember& stolen, const ledger::NetworkId& network,
                      ledger::Incarnation incarnation) {
  const ledger::SigningKey key = must(ledger::read_key_file(stolen.config.key));
  const ledger::HashedBatch invented = sign_batch(
      network, stolen.id, {.producer_sequence = 1, .payload = Slice::adopt(std::string{"invented"})}, key);
  ledger::StreamState state{.roster_version = 1};
  state.numbers.add(number_of(invented.batch));
  const auto archive = must(store::Archive::open(
      store::posix_file_system(), {{network, stolen.id}, stolen.config.origin_log, stolen.config.replicas}));
  ASSERT_TRUE(
      archive->append(seal_block({network, stolen.id, incarnation}, {}, {&invented, 1}, key, state.terms()))
          .ok());
  ASSERT_TRUE(archive->sync(store::Store::kOrigin).ok());
}

TEST_F(Client, IsWarnedOfAStolenNodesInventionAndReadsTheOthersOnUnderLoad) {
  start_network(3);
  std::atomic<int> warnings = 0;
  client::Subscriber subscriber{client(1), {}, [&](const v1::StreamFault& fault) {
                                  EXPECT_EQ(fault.origin(), index_of(member(2).id));
                                  EXPECT_EQ(fault.kind(), v1::StreamFault::KIND_INVALID);
                                  ++warnings;
                                }};
  auto read = std::async(std::launch::async, [&] { return read_to_the_end(subscriber); });
  Load load{producer(0)};
  const ledger::Incarnation incarnation = must(client(2).status()).incarnation();
  kill(2);
  invent_a_payment(member(2), must(ledger::read_roster_file(directory() / "roster.toml")).network,
                   incarnation);
  EXPECT_THAT(shell(TALLYRUN_PROGRAM " verify " + member(2).config.origin_log.string()).output,
              testing::HasSubstr("batch 1 is not signed by its producer"));
  start(2);
  EXPECT_TRUE(eventually([&] { return warnings > 0; }));

  kill(1);
  start(1);
  EXPECT_TRUE(load.wait_for_receipts(2000));
  const std::vector<std::string> saved = load.finish();
  EXPECT_TRUE(read.get() == saved);
  EXPECT_EQ(warnings, 1);
  EXPECT_FALSE(client(1).fetch(member(2).id, 1).ok());
  EXPECT_TRUE(eventually([&] {
    return command(1, "status").output.find("Stopped at a block that is not valid: node2") !=
           std::string::npos;
  }));
}

TEST_F(Client, GetsReceiptsWhileASlowTokenSignsABacklog) {
  constexpr int kBatches = 1000;
  start_network(1);
  const ledger::SigningKey key = must(ledger::read_key_file(member(0).producer_key));
  int receipts = 0, slow_signatures = 0;
  const auto sign = [&](const ledger::Digest& digest) {
    if (receipts == 0 && ++slow_signatures < kBatches / 2) std::this_thread::sleep_for(100ms);
    return key.sign(digest);
  };
  const auto producer = must(client::Producer::open(client(0), {key.public_key(), sign}, {.patience = 2min}));
  for (int count = 0; count < kBatches; ++count)
    producer->submit("pay", [&](const auto& answer) { receipts += answer.ok(); });
  producer->flush();
  EXPECT_EQ(receipts, kBatches);
  EXPECT_LT(slow_signatures, kBatches / 2);
}

TEST_F(Client, DoesNotAwaitAgainWhatWasConfirmedAndHasBeenTrimmedSince) {
  start_network(1);
  const auto sender = producer(0);
  must(sender->save("old"));
  ASSERT_EQ(sender->await(v1::LEVEL_HELD_BY_MAJORITY), absl::OkStatus());
  kill(0);
  start(0);
  must(sender->save("later"));
  ASSERT_EQ(sender->await(v1::LEVEL_HELD_BY_MAJORITY), absl::OkStatus());
  const Ran shortened = shell(fmt::format(
      "cd {0} && {1} roster set-retention '1 s' && {1} roster sign --yes --key governors/*.key && "
      "{1} roster apply --config {2}",
      directory().string(), TALLYRUN_PROGRAM, member(0).config_file.string()));
  ASSERT_EQ(shortened.exit_code, 0) << shortened.output;
  ASSERT_TRUE(eventually([&] { return must(client(0).status()).members(0).first_sequence() == 3; }));
  network_->stop(0, SIGTERM);
  start(0);
  must(sender->save("new"));
  EXPECT_EQ(sender->await(v1::LEVEL_HELD_BY_MAJORITY), absl::OkStatus());
}

TEST_F(Client, DoesNotCommitWhatItHasOnlyReadWhenItsNodeHasLostTheConsumer) {
  start_network(1);
  v1::SubscribeRequest request;
  request.add_origins(0);
  request.set_consumer("ledger");
  client::Subscriber subscriber{client(0), request};
  must(producer(0)->save("read"));
  ASSERT_THAT(read_payloads(subscriber, 1), testing::ElementsAre("read"));
  ASSERT_EQ(client(0).remove_consumer("ledger"), absl::OkStatus());
  network_->stop(0, SIGTERM);
  start(0);
  must(producer(0)->save("after the break"));
  ASSERT_THAT(read_payloads(subscriber, 1), testing::ElementsAre("after the break"));
  EXPECT_THAT(must(client(0).consumers()), testing::IsEmpty());
}

// To gRPC, a stopped node looks like a machine without power: silent, with its connection open.
TEST_F(Client, LeavesANodeThatFallsSilentAndReadsOnWhenItIsBack) {
  start_network(1);
  const client::Node node = client(0);
  client::Subscriber subscriber{node, {}};
  must(producer(0)->save("first"));
  EXPECT_THAT(read_payloads(subscriber, 1), testing::ElementsAre("first"));
  auto read = std::async(std::launch::async, [&] { return read_payloads(subscriber, 1); });

  process(0).signal(SIGSTOP);
  EXPECT_TRUE(node.channel()->WaitForStateChange(GRPC_CHANNEL_READY, std::chrono::system_clock::now() + 60s));
  process(0).signal(SIGCONT);
  must(producer(0)->save("second"));
  EXPECT_THAT(read.get(), testing::ElementsAre("second"));
}

TEST_F(Client, GivesUpWhenPatienceEndsAndThenNothingIsSaved) {
  start_network(2, [](node::Config& config) { config.stream_rate_max = Rate::megabytes(0.1); });
  const auto key = must(ledger::read_key_file(member(0).producer_key));
  const auto hasty = must(client::Producer::open(client(0), key, {.patience = 300ms}));
  std::map<absl::StatusCode, std::size_t> answers;
  for (int count = 0; count < 100; ++count) {
    hasty->submit(std::string(50'000, 'x'), [&](const auto& receipt) { ++answers[receipt.status().code()]; });
  }
  hasty->flush();
  EXPECT_GT(answers[absl::StatusCode::kResourceExhausted], 0);
  EXPECT_EQ(answers[absl::StatusCode::kResourceExhausted] + answers[absl::StatusCode::kOk], 100);
  EXPECT_EQ(must(producer(0)->save("next")).sequence, answers[absl::StatusCode::kOk] + 1);
}

TEST_F(Client, TakesAnotherNumberWhenItsOwnIsTaken) {
  start_network(1);
  const auto sender = producer(0);
  ASSERT_TRUE(submit(0, signed_request(0, 1, "the last user's")).ok());
  EXPECT_EQ(must(sender->save("ours")).sequence, 2);
}

TEST_F(Client, DoesNotTakeAnothersReceiptForTheSamePayload) {
  start_network(1);
  const auto sender = producer(0);
  ASSERT_TRUE(submit(0, signed_request(0, 1, "pay 10")).ok());
  EXPECT_EQ(must(sender->save("pay 10")).sequence, 2);
}

TEST_F(Client, GivesNoOtherNumberToABatchThatTheCallerHasNumbered) {
  start_network(1);
  constexpr std::uint64_t kRuns = ledger::SavedNumbers::kRunsMax + 1, kOvertaken = 1, kTaken = 2 * kRuns;
  const auto sender = producer(0);
  for (std::uint64_t run = 1; run <= kRuns; ++run) sender->repeat(2 * run, "x", [](const auto&) {});
  sender->flush();
  std::map<std::uint64_t, absl::Status> answers;
  for (const std::uint64_t number : {kOvertaken, kTaken})
    sender->repeat(number, "pay", [&, number](const auto& answer) { answers[number] = answer.status(); });
  sender->flush();
  EXPECT_TRUE(absl::IsAborted(answers[kOvertaken])) << answers[kOvertaken];
  EXPECT_TRUE(absl::IsInvalidArgument(answers[kTaken])) << answers[kTaken];
  EXPECT_EQ(must(sender->save("next")).sequence, kRuns + 1);
}

TEST_F(Client, TakesForNewWhatComesAfterItsSubscriberIsMade) {
  start_network(1);
  const auto sender = producer(0);
  v1::SubscribeRequest request;
  request.set_start(v1::SubscribeRequest::START_NEW);
  client::Subscriber subscriber{client(0), request};
  must(sender->save("new"));
  ASSERT_EQ(sender->await(v1::LEVEL_COMMITTED), absl::OkStatus());
  EXPECT_THAT(read_payloads(subscriber, 1), testing::ElementsAre("new"));
}

TEST_F(Client, TakesForNewAlsoWhatCameBeforeItsNodeAnswered) {
  start_network(4);
  kill(0);
  v1::SubscribeRequest request;
  request.set_start(v1::SubscribeRequest::START_NEW);
  client::Subscriber subscriber{must(client::Node::at({member(0).config.api_listen}, 100ms)), request};
  const auto sender = producer(1);
  must(sender->save("meanwhile"));
  ASSERT_EQ(sender->await(v1::LEVEL_COMMITTED), absl::OkStatus());
  start(0);
  ASSERT_TRUE(eventually([&] { return client(0).fetch(member(1).id, 1).ok(); }));
  must(sender->save("after"));
  EXPECT_EQ(read_payloads(subscriber, 1).front(), "meanwhile");
}

TEST_F(Client, GetsEachStreamInOnlyOneOfItsShares) {
  start_network(3);
  client::Shares shares{client(0), {}, 2};
  for (const std::string payload : {"first", "second"}) {
    for (std::size_t origin = 0; origin < 3; ++origin) must(producer(origin)->save(payload));
    std::multiset<std::uint32_t> origins;
    while (origins.size() < 3) {
      const v1::SubscribeResponse response = shares.next().value();
      for (const v1::Run& run : response.runs()) {
        origins.insert(run.origin());
        EXPECT_EQ(run.batches(0).payload(), payload);
      }
    }
    EXPECT_THAT(origins, testing::ElementsAre(0, 1, 2));
  }
  kill(0);
  while (shares.next()) continue;
}

TEST_F(Client, IsRefusedAShareThatMakesNoSense) {
  start_network(1);
  std::array<v1::SubscribeRequest, 3> requests;
  for (v1::SubscribeRequest& request : requests) request.set_share_count(2);
  requests[0].set_share(2);
  requests[1].add_origins(0);
  requests[2].set_consumer("books");
  for (const v1::SubscribeRequest& request : requests)
    EXPECT_TRUE(absl::IsInvalidArgument(client::Subscriber(client(0), request).next().status()));
}

TEST_F(Client, FlushesWhileLaterBatchesKeepComing) {
  start_network(1);
  const auto sender = producer(0);
  std::atomic<bool> is_flushed = false, has_ended = false;
  const client::Producer::Done submit_another = [&](const auto&) {
    has_ended = is_flushed.load();
    if (!has_ended) sender->submit("later", submit_another);
  };
  sender->submit("mine", submit_another);
  sender->flush();
  is_flushed = true;
  ASSERT_TRUE(eventually([&] { return has_ended.load(); }));
  sender->flush();
}

TEST_F(Client, DoesNotTakeACommitForDeliveryToAll) {
  start_network(4);
  kill(3);
  const client::Node node = must(client::Node::at({.address = member(0).config.api_listen}, 2s));
  const auto key = must(ledger::read_key_file(member(0).producer_key));
  absl::StatusOr<std::unique_ptr<client::Producer>> sender;
  ASSERT_TRUE(eventually([&] { return (sender = client::Producer::open(node, key)).ok(); }));
  must((*sender)->save("pay"));
  ASSERT_TRUE(eventually([&] { return (*sender)->await(v1::LEVEL_COMMITTED).ok(); }));
  ASSERT_TRUE(eventually([&] { return (*sender)->await(v1::LEVEL_HELD_BY_MAJORITY).ok(); }));
  EXPECT_TRUE(absl::IsDeadlineExceeded((*sender)->await(v1::LEVEL_DELIVERED_TO_ALL)));
}

TEST_F(Client, CallsABatchInDoubtUnknownWhateverEndsIt) {
  start_network(2);
  auto sender = producer(0);
  must(sender->save("first"));
  const std::string name = must(client(0).describe()).producers(0).name();
  ASSERT_EQ(network_->edit_roster({"revoke-producer", "node0", name}).exit_code, 0);
  network_->commit_roster();  // or the node may save the batch before the voters have agreed
  process(0).signal(SIGSTOP);
  ASSERT_EQ(::waitpid(process(0).id(), nullptr, WUNTRACED), process(0).id());
  std::promise<absl::Status> answer;
  sender->submit("in doubt", [&](const auto& receipt) { answer.set_value(receipt.status()); });
  // Answered on the producer's thread, and so after the other was sent.
  ASSERT_FALSE(sender->save(std::string(sender->payload_bytes_max() + 1, 'x')).ok());
  kill(0);
  std::filesystem::copy_file(network_->edited_roster(), member(0).config.roster,
                             std::filesystem::copy_options::overwrite_existing);
  start(0);
  const absl::Status status = answer.get_future().get();
  EXPECT_TRUE(absl::IsUnknown(status)) << status;
  EXPECT_EQ(client::number_in_doubt(status), 2);
}

TEST_F(Client, RepeatsAnUnknownBatchUnderItsNumberInDoubt) {
  start_network(1);
  const auto key = must(ledger::read_key_file(member(0).producer_key));
  ASSERT_TRUE(submit(0, signed_request(0, 41, "first")).ok());
  auto hasty = must(client::Producer::open(client(0), key, {.patience = 1s, .patience_in_doubt = 1s}));
  const auto repeat = [](client::Producer& sender, std::uint64_t number, std::string payload) {
    absl::StatusOr<ledger::Receipt> answer;
    sender.repeat(number, std::move(payload), [&](auto outcome) { answer = std::move(outcome); });
    sender.flush();
    return answer;
  };
  const std::string too_large(hasty->payload_bytes_max() + 1, 'x');
  EXPECT_EQ(client::number_in_doubt(hasty->save(too_large).status()), std::nullopt);
  // The limit may have been higher at the first attempt.
  EXPECT_EQ(client::number_in_doubt(repeat(*hasty, 7, too_large).status()), 7);

  process(0).signal(SIGSTOP);
  ASSERT_EQ(::waitpid(process(0).id(), nullptr, WUNTRACED), process(0).id());
  const absl::Status unknown = repeat(*hasty, 42, "in doubt").status();
  EXPECT_TRUE(absl::IsUnknown(unknown)) << unknown;
  EXPECT_EQ(client::number_in_doubt(unknown), 42);
  hasty.reset();
  process(0).signal(SIGCONT);

  for (int count = 0; count < 2; ++count) EXPECT_EQ(must(repeat(*producer(0), 42, "in doubt")).sequence, 2);
  EXPECT_EQ(must(producer(0)->save("next")).sequence, 3);
}

TEST_F(Client, ShowsItsBatchesToNoOtherNodeAtTheAddress) {
  start_network(2);
  const auto key = must(ledger::read_key_file(member(0).producer_key));
  const auto sender = must(client::Producer::open(client(0), key, {.patience = 1s, .patience_in_doubt = 1s}));
  kill(0);
  kill(1);
  network_->configure(1, [&](node::Config& config) { config.api_listen = member(0).config.api_listen; });
  start(1);
  ASSERT_TRUE(eventually([&] { return client(0).describe().ok(); }));
  EXPECT_TRUE(eventually(
      [&] { return absl::StrContains(sender->save("ours").status().message(), "another member"); }));
  EXPECT_THAT(must(client(0).status()).refusals(), testing::Each(testing::Pair(testing::_, 0)));
}

TEST_F(Client, TakesAnotherNumberWhenItsOwnIsOvertaken) {
  start_network(1);
  const auto sender = producer(0);
  constexpr std::uint64_t kRuns = ledger::SavedNumbers::kRunsMax + 1;
  for (std::uint64_t run = 1; run <= kRuns; ++run)
    ASSERT_TRUE(submit(0, signed_request(0, 2 * run, "x")).ok());
  ASSERT_TRUE(absl::IsAborted(submit(0, signed_request(0, 1, "late")).status()));
  EXPECT_EQ(must(sender->save("ours")).sequence, kRuns + 1);
}

// The node then says only that the number is saved, which would be false of this payload.
TEST_F(Client, TakesAnotherNumberAlsoWhenTheOtherBatchsReceiptIsForgotten) {
  start_network(1, [](node::Config& config) { config.memory_bytes = node::kMemoryBytesMin; });
  const auto sender = producer(0);
  const v1::SubmitRequest last_users = signed_request(0, 1, "the last user's");
  ASSERT_TRUE(submit(0, last_users).ok());
  ASSERT_TRUE(submit(0, signed_request(0, 1000, "out of the way")).ok());
  const auto filler = producer(0);
  for (int count = 0; count < 30'000; ++count) filler->submit("x", [](const auto&) {});
  filler->flush();
  ASSERT_TRUE(absl::IsAlreadyExists(submit(0, last_users).status()));

  EXPECT_EQ(must(sender->save("ours")).sequence, 30'003);

  // As the late retry of a batch that was lost with a disk, and whose number was used again.
  absl::Status answer;
  sender->repeat(1, "lost", [&](const auto& outcome) { answer = outcome.status(); });
  sender->flush();
  EXPECT_TRUE(absl::IsUnknown(answer)) << answer;
}

TEST_F(Client, SaysWhenAKeyIsNoProducers) {
  start_network(1);
  EXPECT_TRUE(
      absl::IsPermissionDenied(client::Producer::open(client(0), ledger::SigningKey::generate()).status()));
}

}  // namespace
}  // namespace tallyrun::tests
