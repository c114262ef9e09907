// Whatever a member makes a node hold or do is charged to it. Here node3 sends each kind of thing to node0 as
// fast as that reads. The honest streams must flow meanwhile, and node0 must keep to its memory.
// journal/bug-s3-members-exhaust-memory.md says where each kind is charged.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <fstream>
#include <thread>

#include "ledger/block.h"
#include "quorum/vote.h"
#include "streams/carrier.h"
#include "tests/hostile/arbitrary.h"
#include "tests/hostile/rogue.h"
#include "tests/load.h"

namespace tallyrun::tests {
namespace {

using multicast::Leg;

constexpr std::size_t kHonest = 3;
constexpr MemberId kVictim{0}, kBystander{1}, kRogue{3};
// Most of the least limit is set aside for batches of the largest size, and none is sent here.
constexpr std::size_t kMemoryBytes = 96'000'000;
#ifdef TALLYRUN_SANITIZED  // a sanitizer holds on to freed memory
constexpr bool kJudgesMemory = false;
#else
constexpr bool kJudgesMemory = true;
#endif
// What is sent at least: of frames that cost more than their size, and of those that could be kept as they
// are.
constexpr std::size_t kManyFrames = 2'000'000, kBulk = kJudgesMemory ? 3 * kMemoryBytes / 2 : 8 * kManyFrames;
constexpr Offset kFarAhead = Offset{1} << 40;
constexpr std::size_t kLargeBatchBytes = 4'000'000;

class HostileFlood : public testing::Test {
 protected:
  void SetUp() override {
    for (std::size_t member = 0; member < kHonest; ++member) network.start(member);
    for (std::size_t member = 0; member < kHonest; ++member) ASSERT_TRUE(network.becomes_ready(member));
    load.emplace(network, kHonest);
    rogue.emplace(network, index_of(kRogue), index_of(kVictim));
    ASSERT_TRUE(eventually([&] {
      rogue->flush();
      return status().members(index_of(kRogue)).direct() && !rogue->heard().stream_ends.empty();
    }));
  }

  void TearDown() override {
    if (!load) return;
    load->finish_and_check();
    for (std::size_t observer = 0; observer < kHonest; ++observer) {
      const v1::NodeStatus seen = network.api(observer).status().value();
      for (int member = 0; member < static_cast<int>(kHonest); ++member) {
        EXPECT_EQ(seen.members(member).altered_chunks(), 0) << observer << " blames " << member;
        EXPECT_EQ(seen.members(member).malformed_datagrams(), 0) << observer << " blames " << member;
      }
    }
  }

  // Repeats `attack` until so much has been sent, and the honest streams have flowed after that: each has
  // saved more, and every ledger has read that as committed. Then it waits for `done`.
  void endure(
      const std::string& kind, std::size_t bytes, const std::function<void()>& attack,
      const std::function<bool()>& done = [] { return true; }) {
    if (HasFailure()) return;
    SCOPED_TRACE(kind);
    const std::uint64_t goal = rogue->bytes_sent() + bytes;
    const std::jthread flood{[&](const std::stop_token& stop) {
      while (!stop.stop_requested()) attack();
    }};
    const auto is_over = [&] { return rogue->bytes_sent() >= goal || !keeps_to_its_memory(); };
    for (std::uint64_t sent = rogue->bytes_sent(); !is_over(); sent = rogue->bytes_sent())
      ASSERT_TRUE(eventually([&] { return rogue->bytes_sent() > sent; })) << "the victim reads no more";
    ASSERT_TRUE(keeps_to_its_memory()) << peak_memory();
    EXPECT_TRUE(load->flows());
    EXPECT_TRUE(eventually(done));
    EXPECT_TRUE(keeps_to_its_memory()) << peak_memory();
  }

  // The same, with a fresh draw each time.
  void endure_any(const std::string& kind, const std::function<void(Arbitrary&)>& attack) {
    Arbitrary arbitrary;
    endure(kind, kManyFrames, [&] {
      const Rogue::Heard& heard = rogue->heard();
      arbitrary.true_figures = {heard.note.pulse.epoch, heard.note.pulse.counter, heard.note.echo.epoch,
                                heard.note.roster_version};
      std::ranges::copy(heard.stream_ends, std::back_inserter(arbitrary.true_figures));
      for (int count = 0; count < 100; ++count) attack(arbitrary);
    });
  }

  // For `done`: the victim's status shows a commit since it was first asked, so in the midst of the flood.
  std::function<bool()> commits_more() const {
    return [this, first = std::optional<std::uint64_t>{}]() mutable {
      const std::uint64_t next = status().members(index_of(kBystander)).next_committed();
      if (!first) first = next;
      return next > *first;
    };
  }

  bool keeps_to_its_memory() { return peak_memory() < kMemoryBytes || !kJudgesMemory; }
  v1::NodeStatus status() const { return network.api(index_of(kVictim)).status().value(); }

  // On so narrow an uplink, answers have to wait.
  Network network{kHonest + 1, [](node::Config& config) {
                    config.memory_bytes = node::kMemoryBytesMin;
                    config.uplink = Rate::megabits(100);
                  }};
  std::optional<Load> load;
  std::optional<Rogue> rogue;

 private:
  std::size_t peak_memory() {
    std::ifstream file{fmt::format("/proc/{}/status", network.process(index_of(kVictim)).id())};
    std::size_t kibibytes = 0;
    for (std::string word; file >> word && word != "VmHWM:";) continue;
    EXPECT_TRUE(file >> kibibytes) << "the victim has died";
    return kibibytes * 1024;
  }
};

// A frame that cannot be read would spare the victim the rest of its datagram.
bool is_well_formed(const multicast::Frame& frame) {
  Bytes bytes;
  Writer out{bytes};
  write_frame(out, frame);
  Reader in{bytes};
  return multicast::read_frame(in) && in.done();
}

TEST_F(HostileFlood, OfEveryKindOfFrame) {
  for (std::size_t kind = 0; kind < std::variant_size_v<multicast::Frame>; ++kind) {
    endure_any(fmt::format("frame {}", kind), [&](Arbitrary& arbitrary) {
      const auto frame = arbitrary.draw_kind<multicast::Frame>(kind);
      if (is_well_formed(frame)) rogue->send(frame);
    });
  }
}

TEST_F(HostileFlood, OfEveryKindOfMessage) {
  for (std::size_t kind = 0; kind < std::variant_size_v<custody::Message>; ++kind) {
    endure_any(fmt::format("message {}", kind),
               [&](Arbitrary& arbitrary) { rogue->send(arbitrary.draw_kind<custody::Message>(kind)); });
  }
}

TEST_F(HostileFlood, OfHeartbeatsAndNotes) {
  for (const bool restarts : {false, true}) {
    endure_any(restarts ? "of ever new runs" : "of one run", [&](Arbitrary& arbitrary) {
      auto heartbeat = arbitrary.draw<multicast::Heartbeat>();
      auto note = arbitrary.draw<custody::Note>();
      if (!restarts) heartbeat.run = 0;
      note.consumed = std::min(note.consumed, note.held.next);
      rogue->send(heartbeat, note);
    });
  }
}

// The three honest members are just a quorum, so the victim needs every one of their votes.
TEST_F(HostileFlood, OfFalseVotesAndQuestionsAboutCommits) {
  Random random{1};
  const auto height = [&] { return random.next() >> (random.chance(0.8) ? 56 : random.below(64)); };
  endure(
      "votes", kManyFrames,
      [&] {
        quorum::VoteFrame frame{.epoch = random.below(2)};
        while (frame.entries.size() < 50) {
          frame.entries.push_back({static_cast<quorum::Entry::Kind>(random.below(3)), random.chance(0.5),
                                   member_at(random.below(5)), static_cast<quorum::Mac>(random.next()),
                                   height()});
        }
        Bytes text;
        Writer out{text};
        write_votes(out, frame);
        rogue->send(multicast::ControlMessage{.kind = multicast::ControlMessage::Kind::kVotes, .body = text});
        rogue->send(
            custody::Message{custody::SignatureRequest{random.next(), kVictim, 2, 0, {height(), height()}}});
      },
      commits_more());
}

TEST_F(HostileFlood, OfFalseReleasesAndClaimsToKeep) {
  const custody::KeepingQuery query{{kVictim, kBystander, kRogue}};
  std::uint64_t count = 0;
  endure("keeping", kManyFrames, [&] {
    custody::Keeping keeping{.incarnation = UINT64_MAX, .proposal = custody::Keeping::Signed{++count}};
    for (const MemberId origin : query.origins) keeping.words[origin] = {UINT64_MAX, UINT64_MAX, count, true};
    rogue->send(keeping);
    rogue->send(query);
  });
  const v1::NodeStatus seen = status();
  for (const v1::MemberStatus& member : seen.members())
    EXPECT_EQ(member.first_sequence(), 1) << member.name();
}

// All are truly signed: ever higher epochs, and promises with tips and epochs that nobody has.
TEST_F(HostileFlood, OfStartsAndFalseAnswers) {
  ASSERT_TRUE(eventually([&] { return rogue->flush(), rogue->heard().question.streams > 0; }));
  const ledger::SigningKey& key = rogue->identity().keys.front();
  const ledger::NetworkId& id = rogue->identity().roster->network;
  quorum::Prepare start{kRogue};
  endure(
      "starts", kManyFrames,
      [&] {
        quorum::Question question = rogue->heard().question;
        const std::vector<std::uint64_t> boasts(question.streams, UINT64_MAX - ++start.epoch);
        quorum::Promise promise{{boasts.front(), boasts.front()}};
        promise.signature = key.sign(promise.digest(id, question.prepare, question.configuration));
        rogue->send(
            custody::Message{quorum::Answer{question.round,
                                            start.epoch,
                                            0,
                                            {UINT32_MAX, true},
                                            promise,
                                            ledger::Tip{.offset = boasts.front(), .height = boasts.front()},
                                            {},
                                            boasts,
                                            std::vector(boasts.size(), quorum::Standing::kCurrent),
                                            std::vector<quorum::Mac>(boasts.size()),
                                            boasts}});
        start.signature = key.sign(start.digest(id));
        question.prepare = start;
        question.wants_promise = question.wants_hashes = true;
        rogue->send(custody::Message{question});
      },
      commits_more());
  EXPECT_TRUE(eventually([&] { return status().state() == "serving"; }));
}

TEST_F(HostileFlood, OfBytesThatCanNeverBeVerified) {
  const Bytes bytes(60'000, 1);
  Offset offset = kFarAhead;
  endure("far ahead in every stream", kBulk, [&] {
    for (std::size_t origin = 0; origin < network.size(); ++origin)
      rogue->send_bytes(Leg::kFanOut, member_at(origin), offset, bytes);
    offset += bytes.size();
  });
  endure("to be relayed", kBulk,
         [&] { rogue->send_bytes(Leg::kFirstHop, kRogue, offset += bytes.size(), bytes); });
}

TEST_F(HostileFlood, OfFalseBytesWhereHonestStreamsGoOn) {
  // One place in four begins a length that might be true.
  Bytes lengths = Arbitrary{}.noise(1'000'000);
  for (std::size_t at = 3; at < lengths.size(); at += 4) lengths[at] = 0;
  for (const Leg leg : {Leg::kUnverifiedRepair, Leg::kRepair, Leg::kFanOut}) {
    endure("false bytes", 4 * kManyFrames, [&] {
      for (const std::size_t origin : {1, 2})
        rogue->send_bytes(leg, member_at(origin), rogue->heard().stream_ends.at(origin), lengths);
    });
  }
}

TEST_F(HostileFlood, OfCrumbsAndOfRequestsForThem) {
  const Bytes crumb(1);
  Offset offset = kFarAhead;
  endure("crumbs", 4 * kManyFrames, [&] {
    for (const MemberId origin : {kBystander, kRogue}) rogue->send_bytes(Leg::kFanOut, origin, offset, crumb);
    offset += 2;
  });
  endure("requests", kManyFrames, [&] {
    rogue->send(multicast::Request{kRogue, {kFarAhead, kFarAhead + multicast::kRequestBytesMax}});
  });
}

TEST_F(HostileFlood, OfSmallQuestionsAboutLargeBlocks) {
  constexpr std::size_t kBlocks = 8;
  for (std::size_t block = 0; block < kBlocks; ++block)
    load->save_at(index_of(kBystander), std::string(kLargeBatchBytes, 'x'));
  ASSERT_TRUE(load->flows());
  Random random{1};
  const Bytes backlog(multicast::kRequestBytesMax);
  rogue->send_bytes(Leg::kFanOut, kRogue, kFarAhead, backlog);
  // Now and then a long answer, for the short ones to wait behind.
  endure("requests for single bytes", kManyFrames / 20, [&] {
    for (int count = 0; count < 200; ++count) {
      const Offset offset = random.below(kBlocks * kLargeBatchBytes);
      rogue->send(multicast::Request{kBystander, {offset, offset + 1}});
    }
    for (int count = 0; count < 4; ++count)
      rogue->send(multicast::Request{kRogue, {kFarAhead, kFarAhead + backlog.size()}});
    rogue->flush();
    std::this_thread::sleep_for(20ms);  // a faster flood gets only short answers
  });
  const std::uint64_t height = status().members(index_of(kBystander)).tip().height();
  endure("about the chain", kManyFrames, [&] {
    rogue->send(custody::ChainQuery{kBystander, {1 + random.below(height)}});
  });
}

TEST_F(HostileFlood, OfBlocksThatAreSupersededWhileTheyAreChecked) {
  const node::Identity& self = rogue->identity();
  const ledger::SigningKey key = ledger::read_key_file(network.member(index_of(kRogue)).producer_key).value();
  const ledger::Batch empty{.producer = self.roster->find(kRogue)->producers.front().id};
  const std::vector batches(14'000, sign_batch(self.roster->network, kRogue, empty, key));
  // Every signature is checked before it is seen to follow nothing.
  const ledger::HashedBlock block = seal_block({self.roster->network, kRogue, 1}, {.height = 1}, batches,
                                               self.keys.front(), {self.roster->version});
  quorum::Prepare start{kRogue};
  endure("blocks", kBulk, [&] {
    rogue->send_bytes(Leg::kFanOut, kRogue, 0, block.bytes.view());
    rogue->flush();
    std::this_thread::sleep_for(10ms);  // for its check to begin
    rogue->note.pulse = {++start.epoch, 1};
    start.signature = self.keys.front().sign(start.digest(self.roster->network));
    rogue->send(custody::Message{quorum::Prepares{{start}}});
    rogue->send({}, rogue->note);
    rogue->flush();
    std::this_thread::sleep_for(10ms);  // for its stream to begin again
  });
}

TEST_F(HostileFlood, OfFragmentsOfARosterThatNeverEnds) {
  constexpr std::size_t kRosterBytes = 4 << 20;
  const Bytes part(streams::kMessageBytesMax - 40);
  rogue->note.roster_version = 1000;
  ASSERT_TRUE(eventually([&] {
    rogue->flush();
    return rogue->heard().fragment_request.has_value();
  }));
  endure("fragments", kBulk / 4, [&] {
    for (std::size_t from = 0; from + part.size() < kRosterBytes; from += part.size())
      rogue->send(custody::Fragment{{}, rogue->note.roster_version, kRosterBytes, from, part});
  });
}

TEST_F(HostileFlood, OfTheLargestParcelsOfFalseOrphans) {
  Bytes parcel(16 << 20);
  endure(
      "orphans", kBulk,
      [&] {
        ++parcel.back();
        rogue->hand_back(parcel);
      },
      [&] { return network.log(index_of(kVictim)).find("node3 has handed back") != std::string::npos; });
}

TEST_F(HostileFlood, FromAnOutsiderIsNeverHeard) {
  const auto counted = [&](const std::string& name) { return status().counters().at(name); };
  // Each time that this is heard, it counts against the rogue.
  const Bytes sealed = rogue->seal(Bytes(10'000, UINT8_MAX));
  const auto times_heard = [&] { return status().members(index_of(kRogue)).malformed_datagrams(); };
  Random random{1};
  endure("altered", kManyFrames, [&] {
    Bytes altered = sealed;
    altered[random.below(random.chance(0.5) ? net::kSealHeaderBytes : sealed.size())] ^= 1 << random.below(8);
    rogue->send_as_outsider(altered);
  });
  Arbitrary arbitrary;
  endure("garbage", kManyFrames,
         [&] { rogue->send_as_outsider(arbitrary.noise(1 + random.below(1 << random.below(16)))); });
  EXPECT_GT(counted("datagrams_unreadable"), 0);
  EXPECT_EQ(times_heard(), 0);

  endure("replayed", kManyFrames, [&] { rogue->send_as_outsider(sealed); });
  EXPECT_GT(counted("datagrams_replayed"), 0);
  EXPECT_EQ(times_heard(), 1);
}

}  // namespace
}  // namespace tallyrun::tests
