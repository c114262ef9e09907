// A roster's producers count against the memory limit.
#include <fmt/core.h>

#include "ledger/roster_file.h"
#include "node/roster_memory.h"
#include "node/text_file.h"
#include "tests/api/fixture.h"

namespace tallyrun::tests {
namespace {

using testing::HasSubstr;

// The least limit has room for a little under 12,000.
constexpr std::size_t kFitting = 11'500, kTooMany = 12'500;

class ManyProducers : public Nodes {
 protected:
  // All are the first member's. Only that one has the least limit.
  void found(std::size_t members, std::size_t producers) {
    network_.emplace(members);
    network_->configure(0, [](node::Config& config) { config.memory_bytes = node::kMemoryBytesMin; });
    roster_ = must(ledger::read_roster_file(directory() / "roster.toml"));
    roster_.retention = 1s;
    grow_to(producers);
    ASSERT_EQ(node::write_text_file(directory() / "roster.toml", ledger::to_toml(roster_)), absl::OkStatus());
  }
  void grow_to(std::size_t count) {
    while (keys_.size() < count) {
      const ledger::SigningKey& key = keys_.emplace_back(ledger::SigningKey::generate());
      roster_.members[0].producers.push_back({.id = static_cast<ledger::ProducerId>(keys_.size()),
                                              .name = fmt::format("p{}", keys_.size()),
                                              .key = key.public_key(),
                                              .added_in = roster_.version});
    }
    roster_.signatures.clear();
    for (const std::size_t governor : {0, 1, 2})
      roster_.sign(must(ledger::read_key_file(network_->governor_key(governor))));
    if (roster_.version > 1) roster_.sign(must(ledger::read_key_file(member(0).config.key)));
  }
  void propose(std::size_t producers) {
    roster_.parent = {roster_.digest(), ledger::share(roster_)};
    ++roster_.version;
    grow_to(producers);
  }
  void save_one_of_each(std::uint64_t number) {
    grpc::ClientContext context;
    const auto stream = v1::Submission::Stub{client(0).channel()}.SubmitStream(&context);
    for (std::size_t first = 0; first < keys_.size(); first += 500) {
      const std::size_t end = std::min(first + 500, keys_.size());
      for (std::size_t index = first; index < end; ++index) {
        const auto id = static_cast<std::uint32_t>(index + 1);
        const ledger::Batch batch{
            static_cast<ledger::ProducerId>(id), number, {}, Slice::adopt(std::string{"x"})};
        const ledger::Signature signature =
            ledger::sign_batch(roster_.network, member(0).id, batch, keys_[index]).batch.signature;
        v1::SubmitRequest request;
        request.set_admission_timeout_ms(60'000);
        request.mutable_batch()->set_producer(id);
        request.mutable_batch()->set_producer_sequence(number);
        request.mutable_batch()->set_signature(signature.data(), signature.size());
        request.mutable_batch()->set_payload("x");
        ASSERT_TRUE(stream->Write(request));
      }
      v1::SubmitResponse response;
      for (std::size_t answered = first; answered < end; answered += response.outcomes_size()) {
        ASSERT_TRUE(stream->Read(&response));
        for (const v1::Outcome& it : response.outcomes()) ASSERT_TRUE(it.has_receipt()) << it.DebugString();
      }
    }
    context.TryCancel();
  }

  ledger::Roster roster_;
  std::vector<ledger::SigningKey> keys_;
};

TEST_F(ManyProducers, TakeNoMoreThanTheyAreCharged) {
  found(1, kFitting);
  ASSERT_TRUE(network_->start_all());
  ASSERT_NO_FATAL_FAILURE(save_one_of_each(1ULL << 62));
  process(0).signal(SIGHUP);
  ASSERT_TRUE(eventually([&] { return network_->log(0).find("the file has roster") != std::string::npos; }));
#ifndef TALLYRUN_SANITIZED  // a sanitizer holds on to freed memory
  // For the program, which takes 34 MB by itself, and for the batches.
  constexpr long kBesides = 64'000'000;
  EXPECT_LT(peak_memory_of(process(0)), kBesides + static_cast<long>(node::memory_for(roster_)));
#endif
}

TEST_F(ManyProducers, ThatTheLimitCannotHoldKeepTheNodeFromStarting) {
  found(1, kTooMany);
  for (const std::string verb : {"node", "doctor"}) {
    const Ran ran = shell(
        fmt::format("timeout 120 {} {} --config {}", TALLYRUN_PROGRAM, verb, member(0).config_file.string()));
    EXPECT_NE(ran.exit_code, 0);
    EXPECT_THAT(ran.output, HasSubstr("roster 1 needs a memory limit of 258 MB, for its 12501 producers"));
  }
}

TEST_F(ManyProducers, ThatTheLimitCannotHoldAreNotProposedFromTheFileAtAStart) {
  found(1, kFitting);
  propose(kTooMany);
  ASSERT_EQ(node::write_text_file(directory() / "roster.toml", ledger::to_toml(roster_)), absl::OkStatus());
  ASSERT_TRUE(network_->start_all());
  EXPECT_THAT(network_->log(0), HasSubstr("not put to the voters: roster 2 needs a memory limit"));
  EXPECT_EQ(must(client(0).status()).roster_version(), 1U);
}

TEST_F(ManyProducers, ThatTheOthersAdmitStopANodeThatHasNoRoomForThem) {
  found(2, kFitting);
  const std::filesystem::path log = directory() / "limited.log";
  node::Process limited{{TALLYRUN_PROGRAM, "node", "--config", member(0).config_file}, log};
  start(1);
  ASSERT_TRUE(network_->becomes_ready(0));
  ASSERT_TRUE(network_->becomes_ready(1));
  propose(kTooMany);
  ASSERT_EQ(node::write_text_file(directory() / "roster.toml", ledger::to_toml(roster_)), absl::OkStatus());
  const auto says = [&](const std::string& words) {
    return must(node::read_text_file(log)).find(words) != std::string::npos;
  };
  EXPECT_THAT(client(0).apply_roster(ledger::to_toml(roster_)).status().ToString(),
              HasSubstr("roster 2 needs a memory limit"));
  limited.signal(SIGHUP);
  ASSERT_TRUE(eventually([&] { return says("reload_failed") && says("roster 2 needs a memory limit"); }));
  EXPECT_EQ(must(client(0).status()).roster_version(), 1U);

  process(1).signal(SIGHUP);
  ASSERT_TRUE(eventually([&] { return limited.exit_code().has_value(); }));
  EXPECT_NE(limited.exit_code(), 0);
  network_->configure(0, [](node::Config& config) { config.memory_bytes = 258'000'000; });
  start(0);
  ASSERT_TRUE(network_->becomes_ready(0));
  EXPECT_TRUE(eventually([&] { return must(client(0).status()).roster_version() == 2; }));
}

}  // namespace
}  // namespace tallyrun::tests
