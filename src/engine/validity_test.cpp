// m3 is stolen: the thief has the node and its key, and writes whatever blocks it likes into the origin log.
#include <gmock/gmock.h>

#include "engine/test_network.h"
#include "ledger/roster_codec.h"
#include "ledger/validity.h"

namespace tallyrun::engine {
namespace {

using custody::Reason;
using testing::HasSubstr;

constexpr std::size_t kStolen = 3;
constexpr MemberId kOrigin = member_at(kStolen);
constexpr std::size_t kRunsMax = ledger::SavedNumbers::kRunsMax;
const Members kHonest{0, 1, 2};

class Validity : public testing::Test {
 protected:
  void restart(std::size_t member) {
    network.kill(member);
    network.start(member);
  }
  void apply(std::size_t member, const std::shared_ptr<const ledger::Roster>& roster) {
    ASSERT_TRUE(network[member].set_roster(roster, network.now).ok());
  }
  // While this is so, no node hands on a roster.
  void hold_back_rosters() {
    network.passes = [](std::size_t, std::size_t, ByteView datagram) {
      return as_text(datagram).find(ledger::kRosterMagic) == std::string_view::npos;
    };
  }
  void release_rosters() {
    network.passes = [](auto...) { return true; };
  }

  ledger::Batch batch(std::uint64_t number, std::string payload) {
    return network.batch(kStolen, number, std::move(payload));
  }
  // Of a second producer, which only a later roster lists.
  ledger::Batch second_producers(std::uint64_t number, std::string payload) {
    const ledger::Batch unsigned_batch{ledger::ProducerId{1}, number, {}, Slice::adopt(std::move(payload))};
    return sign_batch(network.roster->network, kOrigin, unsigned_batch, test_key(kStolen, 9)).batch;
  }
  std::shared_ptr<const ledger::Roster> add_second_producer() {
    next.members[kStolen].producers.push_back(
        {ledger::ProducerId{1}, "second", test_key(kStolen, 9).public_key(), next.version + 1});
    return network.enact(next);
  }

  void save(const ledger::Batch& batch) {
    ASSERT_TRUE(std::holds_alternative<custody::Saved>(network.submit(kStolen, batch)));
    state.numbers.add(number_of(batch));
  }
  // One run for each, and all in few blocks.
  void save_with_gaps(std::uint64_t first, std::size_t count) {
    for (std::uint64_t number = first; number < first + 2 * count - 2; number += 2) {
      network.offer(kStolen, batch(number, "gap"));
      state.numbers.add({{}, number});
    }
    save(batch(first + 2 * count - 2, "gap"));
  }

  void forge(const std::vector<ledger::Batch>& batches, std::uint64_t roster_version = 1) {
    std::vector<ledger::HashedBatch> hashed;
    for (const ledger::Batch& batch : batches) {
      hashed.push_back({batch, batch_digest(network.roster->network, kOrigin, batch)});
      state.numbers.add(number_of(batch));
    }
    state.roster_version = roster_version;

    network.run(2s);
    const ledger::Author author{network.roster->network, kOrigin, network.status(kStolen).incarnation};
    network.kill(kStolen);
    store::Settings settings = network.settings.store;
    settings.owner = {author.network, kOrigin};
    auto archive = store::Archive::open(network.node(kStolen).disk, settings).value();
    tip = archive->extent(kOrigin).end;
    const ledger::HashedBlock block = seal_block(author, tip, hashed, test_key(kStolen), state.terms());
    forged = block.bytes;
    ASSERT_TRUE(archive->append(block).ok());
    ASSERT_TRUE(archive->sync(store::Store::kOrigin).ok());
    archive.reset();
    network.start(kStolen);
  }

  // A node's own program would drop that block from its log.
  void forge_beyond_the_boundary(const std::vector<ledger::Batch>& batches, std::uint64_t roster_version) {
    forge(batches, roster_version);
    network.kill(kStolen);
    Bytes datagram;
    Writer writer{datagram};
    write_frame(writer, multicast::Chunk{multicast::Leg::kFanOut, kOrigin, tip.offset, forged.view()});
    for (const std::size_t member : kHonest)
      network[member].on_datagram({kOrigin, datagram, network.now}, network.now);
  }

  // No honest member has the forged block, each tells its subscribers why, and the other streams go on.
  void expect_refused(std::string_view why) {
    for (const std::size_t member : kHonest) {
      ASSERT_TRUE(network.run_until([&] { return network.status(member).streams[kStolen].invalid; }))
          << member;
      EXPECT_EQ(network.status(member).streams[kStolen].tip, tip);
      EXPECT_FALSE(network[member].delivery().fetch(kOrigin, tip.next_sequence).ok());
      EXPECT_THAT(network.node(member).log, HasSubstr(why));

      const custody::Reading reading = network.read_all(member, {{{kOrigin, ledger::Position::at(tip)}}});
      EXPECT_THAT(reading.runs, testing::IsEmpty());
      ASSERT_EQ(reading.faults.size(), 1);
      EXPECT_EQ(reading.faults[0].kind, custody::StreamFault::Kind::kInvalid);
      EXPECT_THAT(reading.faults[0].message, HasSubstr(why));
    }
    network.save(0, 1, "honest");
    EXPECT_TRUE(network.run_until_read({1, 2}, 0, {"honest"}));
  }

  TestNetwork network{4};
  ledger::Roster next = *network.roster;
  ledger::StreamState state;  // as the thief keeps it
  ledger::Tip tip;            // before the forged block
  Slice forged;
};

TEST_F(Validity, AThiefsBlockPassesIfItBreaksNoRule) {
  network.start_all();
  save(batch(1, "a"));
  forge({batch(2, "b")});
  EXPECT_TRUE(network.run_until_read(kHonest, kStolen, {"a", "b"}));
}

TEST_F(Validity, AnInventedBatchStopsItsStreamUntilTheNodeIsRebuilt) {
  network.start_all();
  save(batch(1, "a"));
  ledger::Batch invented = batch(3, "pay 1");
  invented.payload = Slice::adopt(std::string{"pay 1000000"});
  forge({batch(2, "genuine"), invented});
  expect_refused("batch 3 is not signed by its producer");

  network.wipe(kStolen);
  network.start(kStolen);
  ASSERT_TRUE(network.run_until_serving(kStolen));
  network.save(kStolen, 2, "b");
  EXPECT_TRUE(network.run_until_read(kHonest, kStolen, {"a", "b"}));
  EXPECT_FALSE(network.status(0).streams[kStolen].invalid);
}

// A reader that stops at the fault would miss them.
TEST_F(Validity, IsReportedToAReaderOnlyAfterTheBatchesBeforeIt) {
  network.start_all();
  network.isolate({0});
  save(batch(1, "a"));
  forge({batch(1, "again")});
  network.node(0).slow_executor = custody::Executor::kReplicas;
  network.heal();
  ASSERT_TRUE(network.run_until([&] { return network.status(0).streams[kStolen].invalid; }));
  ASSERT_THAT(network.read_all(0).runs, testing::IsEmpty());
  EXPECT_THAT(network.read_all(0).faults, testing::IsEmpty());

  network.node(0).slow_executor.reset();
  network.node(0).completions = std::exchange(network.node(0).hanging, {});
  ASSERT_TRUE(network.run_until([&] { return !network.read_all(0).runs.empty(); }));
  EXPECT_EQ(network.read_all(0).faults.size(), 1);
}

// A reader looks at the faults first.
TEST_F(Validity, IsNotReportedTogetherWithTheBatchesBeforeIt) {
  network.start_all();
  save(batch(1, "a"));
  forge({batch(1, "again")});
  ASSERT_TRUE(network.run_until([&] { return !network.read_all(0).faults.empty(); }));

  const auto reader = network[0].delivery().subscribe({}, [] {});
  const custody::Reading first = reader->read(SIZE_MAX).value();
  EXPECT_EQ(first.runs.size(), 1);
  EXPECT_THAT(first.faults, testing::IsEmpty());
  EXPECT_EQ(reader->read(SIZE_MAX).value().faults.size(), 1);
}

TEST_F(Validity, AProducerThatTheRosterDoesNotList) {
  network.start_all();
  forge({second_producers(1, "a")});
  expect_refused("may not sign under roster 1");
}

TEST_F(Validity, ARepeatWithinOneBlock) {
  network.start_all();
  forge({batch(1, "pay"), batch(1, "pay")});
  expect_refused("batch 2 has its producer's number 1");
}

TEST_F(Validity, ARepeatOfANumberThatIsForgotten) {
  network.start_all();
  save_with_gaps(1, kRunsMax + 1);
  forge({batch(1, "gap")});
  expect_refused("used already or too old");
}

// m0 runs on, m1 restarts after the trimming, and m2 begins from the checkpoint on an empty disk.
TEST_F(Validity, ARepeatOfATrimmedBatchIsRefusedAlikeAfterARestartAndFromACheckpoint) {
  network.set_retention(1s);
  network.start_all();
  save(batch(1, "pay"));
  for (const std::size_t member : kHonest) ASSERT_TRUE(network.run_until_trimmed(member, kStolen, 2));
  restart(1);
  network.wipe(2);
  network.start(2);
  ASSERT_TRUE(network.run_until_trimmed(2, kStolen, 2));
  forge({batch(1, "pay")});
  expect_refused("batch 2 has its producer's number 1");
}

TEST_F(Validity, ABlockThatMisstatesItsNumbers) {
  network.start_all();
  save(batch(1, "pay"));
  state = {};
  forge({batch(2, "b")});
  expect_refused("misstates");
}

TEST_F(Validity, ARestartReadsOnlyTheBlocksAfterItsSnapshot) {
  network.start_all();
  for (std::uint64_t number = 1; number <= 3; ++number) save(batch(number, std::string(5000, 'a')));
  network.run(5s);
  network.kill(0);
  const auto is_segment = [](const auto& file) {
    return file.path.starts_with("replicas") && file.path.ends_with(".segment");
  };
  const auto files = network.node(0).disk.files();
  network.node(0).disk.lose_file(std::find_if(files.begin(), files.end(), is_segment)->path);
  // Nobody can mend that.
  network.passes = [](std::size_t, std::size_t to, ByteView datagram) {
    return to != 0 || as_text(datagram).find("aaaaaaaa") == std::string_view::npos;
  };
  network.start(0);
  save(batch(4, "b"));
  EXPECT_TRUE(network.run_until([&] { return network[0].delivery().fetch(kOrigin, 4).ok(); }));
  EXPECT_GT(network.status(0).streams[kStolen].damaged_bytes, 0);
}

TEST_F(Validity, WhatWasSavedBeforeARevocationStaysValidAndTheStreamNeverGoesBack) {
  network.start_all();
  apply(kStolen, add_second_producer());
  save(batch(1, "before"));
  next.members[kStolen].producers[0].revoked_in = next.version + 1;
  network.roster = network.enact(next);
  apply(kStolen, network.roster);
  save(second_producers(1, "after"));
  network.wipe(2);
  network.start(2);
  ASSERT_TRUE(network.run_until_read(kHonest, kStolen, {"before", "after"}));

  forge_beyond_the_boundary({batch(2, "with the revoked key")}, 2);
  expect_refused("goes back from roster 3 to 2");
}

TEST_F(Validity, ARevokedProducerUnderTheRosterThatRevokesIt) {
  next.members[kStolen].producers[0].revoked_in = 2;
  network.roster = network.enact(next);
  network.start_all();
  forge_beyond_the_boundary({batch(1, "with the revoked key")}, 2);
  expect_refused("may not sign under roster 2");
}

TEST_F(Validity, ANodeThatLacksTheNamedRosterWaitsForItInThatStreamOnly) {
  network.start_all();
  hold_back_rosters();
  apply(kStolen, add_second_producer());
  save(second_producers(1, "a"));
  apply(1, network[kStolen].roster());
  network.save(1, 1, "needs no new roster");
  EXPECT_TRUE(network.run_until_read({0}, 1, {"needs no new roster"}));
  network.run(10s);
  EXPECT_EQ(*network.read(0, kStolen), Payloads{});
  EXPECT_FALSE(network.status(0).streams[kStolen].invalid);
  EXPECT_THAT(network.node(0).log, HasSubstr("the stream of m3 waits for roster 2"));
  release_rosters();
  EXPECT_TRUE(network.run_until_read(kHonest, kStolen, {"a"}));
}

// No other member has heard of the roster that its log names, so none can warn it.
TEST_F(Validity, AnOriginThatComesBackWithAnOldRosterSavesNothingUnderIt) {
  network.start_all();
  hold_back_rosters();
  add_second_producer();
  next.members[kStolen].producers[0].revoked_in = next.version + 1;
  const auto revoking = network.enact(next);
  apply(kStolen, revoking);
  save(second_producers(1, "a"));
  network.run(2s);
  network.kill(kStolen);
  for (const auto& [path, size] : network.node(kStolen).disk.files()) {
    if (path.find("record-roster") != std::string::npos) network.node(kStolen).disk.lose_file(path);
  }
  network.start(kStolen);
  network.run(10s);
  EXPECT_EQ(network.refusal(kStolen, batch(1, "revoked")), Reason::kRecovering);
  EXPECT_THAT(network.status(kStolen).detail, HasSubstr("waiting for roster 3"));

  release_rosters();
  apply(0, revoking);
  ASSERT_TRUE(network.run_until_serving(kStolen));
  EXPECT_EQ(network.refusal(kStolen, batch(1, "revoked")), Reason::kUnknownProducer);
  save(second_producers(2, "b"));
  EXPECT_TRUE(network.run_until_read(kHonest, kStolen, {"a", "b"}));
}

TEST_F(Validity, AnOriginFillsOnlyGapsThatEveryMemberRemembers) {
  network.start_all();
  save_with_gaps(1, kRunsMax + 2);
  EXPECT_EQ(network.refusal(kStolen, batch(2, "late")), Reason::kOvertaken);
  EXPECT_EQ(network.save(kStolen, 1, "gap").sequence, 1) << "a retry still gets its receipt";
  const ledger::Sequence last = network.save(kStolen, 4, "just in time").sequence;
  EXPECT_TRUE(network.run_until_read(kHonest, kStolen, {"just in time"}, {last}));
}

class GapBudget : public Validity {
 protected:
  GapBudget() {
    next.gaps_max = 4;
    next.retention = 1s;
    network.found(next);
    network.start_all();
  }
};

TEST_F(GapBudget, CannotBePassedByAThief) {
  save_with_gaps(1, 5);
  forge({batch(11, "one too many")});
  expect_refused("keeps 5 gaps");
}

// m0 runs on, m1 restarts, m2 begins from a checkpoint, and the origin reads its log again.
TEST_F(GapBudget, IsAppliedAlikeByAllWhoHaveComeToAStreamInAnyWay) {
  for (std::size_t member = 0; member <= kStolen; ++member)
    apply(member, member == 0 ? add_second_producer() : network[0].roster());
  ASSERT_TRUE(network.run_until_serving(kStolen));
  for (const std::uint64_t number : {1, 3}) save(second_producers(number, "few"));
  save_with_gaps(1, 10);
  ASSERT_TRUE(network.run_until_trimmed(0, kStolen, 13));
  save_with_gaps(21, 2);
  restart(1);
  network.wipe(2);
  network.start(2);
  restart(kStolen);
  ASSERT_TRUE(network.run_until_serving(kStolen));

  EXPECT_EQ(network.save(kStolen, 23, "gap").sequence, 14) << "a retry still gets its receipt";
  EXPECT_NE(network.refusal(kStolen, batch(14, "late")), std::nullopt);
  save(second_producers(2, "kept for the one with few"));
  save(batch(18, "kept"));
  save_with_gaps(25, 3);
  for (const std::size_t member : kHonest) {
    ASSERT_TRUE(network.run_until_trimmed(member, kStolen, 20)) << member;
    const ledger::Checkpoint end = network[member].checkpoint(kOrigin, true).value();
    EXPECT_EQ(ledger::SavedNumbers::parse(end.producers).value().gaps(), 4) << member;
  }
}

TEST_F(Validity, GapsThatWereLeftBeforeTheLevelRoseAreForgottenWithTheNextBlock) {
  next.feature_level = ledger::kLevelOfGapBudget - 1;
  network.found(next);
  network.start_all();
  save_with_gaps(1, 10);
  next.feature_level = ledger::kLevelOfGapBudget;
  next.gaps_max = 4;
  apply(kStolen, network.enact(next));
  ASSERT_TRUE(network.run_until_serving(kStolen));
  save(batch(20, "next"));
  EXPECT_EQ(network.refusal(kStolen, batch(2, "late")), Reason::kOvertaken);
  save(batch(12, "in time"));
  EXPECT_TRUE(network.run_until_read(kHonest, kStolen, {"next", "in time"}, {11}));
}

}  // namespace
}  // namespace tallyrun::engine
