// Whatever a member makes a node hold or do is charged to it, until it is freed or done. Here m4 sends each
// kind as fast as it likes, while the workers of m0 stand still.
#include "custody/delivering/checks.h"
#include "custody/talking/downloads.h"
#include "engine/test_hostile_origin.h"
#include "ledger/gap_budget.h"
#include "multicast/wire/report.h"

namespace tallyrun::engine {
namespace {

using custody::Executor;

// With at least so many bytes of numbers, under a seal by that member's key.
ledger::Checkpoint large_checkpoint(const ledger::NetworkId& network, MemberId origin, std::size_t bytes,
                                    MemberId signer) {
  ledger::Checkpoint checkpoint{.origin = origin, .seal = {.origin = origin, .height = 1}};
  Bytes numbers;
  Writer writer{numbers};
  for (std::uint64_t producer = 0; numbers.size() < bytes; ++producer) {
    for (const std::uint64_t field : {producer, std::uint64_t{0}, ledger::SavedNumbers::kRunsMax})
      writer.varint(field);
    for (std::size_t field = 0; field < 2 * ledger::SavedNumbers::kRunsMax; ++field)
      writer.varint(std::uint64_t{1} << 50);
  }
  checkpoint.producers = numbers;
  checkpoint.seal.terms.numbers = ledger::SavedNumbers::parse(checkpoint.producers).value().digest();
  checkpoint.seal.signature = test_key(index_of(signer)).sign(checkpoint.seal.digest(network));
  return checkpoint;
}

// Sends it once, to a transfer that has begun.
std::optional<Bytes> send_document(custody::Downloads& downloads, custody::Subject subject, MemberId holder,
                                   ByteView document, Instant now) {
  constexpr std::size_t kFragmentBytes = 960;
  std::optional<Bytes> whole;
  for (std::size_t from = 0; from < document.size(); from += kFragmentBytes) {
    const ByteView part = document.subspan(from, std::min(kFragmentBytes, document.size() - from));
    whole =
        downloads.on_fragment(holder, {subject, 1, document.size(), from, {part.begin(), part.end()}}, now);
  }
  return whole;
}

class GreedyMember : public HostileOrigin {
 protected:
  GreedyMember() { begin(1h); }

  void say(const multicast::Frame& frame) {
    Bytes datagram;
    Writer writer{datagram};
    write_frame(writer, frame);
    network[0].on_datagram({kLiar, datagram, network.now}, network.now);
  }
  void send_bytes(Offset offset, ByteView bytes) {
    for (std::size_t at = 0; at < bytes.size(); at += 50'000) {
      say(multicast::Chunk{multicast::Leg::kFanOut, kLiar, offset + at,
                           bytes.subspan(at, std::min<std::size_t>(50'000, bytes.size() - at))});
    }
    network.run(4ms);
  }
  // Nobody gets as far as the signatures of its batches.
  ledger::HashedBlock crowded_block(std::size_t batches) {
    return seal_block({network.roster->network, kLiar, incarnation}, {},
                      std::vector<ledger::HashedBatch>(batches), test_key(4));
  }
  std::size_t jobs_waiting() { return network.node(0).hanging.size(); }
  void resume_workers() {
    TestNetwork::Node& node = network.node(0);
    node.slow_executor.reset();
    std::ranges::move(std::exchange(node.hanging, {}), std::back_inserter(node.completions));
  }
};

TEST_F(GreedyMember, CannotPileUpChecksByRestartingItsStream) {
  const ledger::HashedBlock block = crowded_block(14'000);
  network.node(0).slow_executor = Executor::kBulk;
  for (ledger::Incarnation next = incarnation + 1; next < incarnation + 30; ++next) {
    send_bytes(0, block.bytes.view());
    network.tell(4, 0, {.pulse = {next}});
    network.run(100ms);
  }
  EXPECT_GT(jobs_waiting(), 0);
  EXPECT_LE(jobs_waiting() * block.batches.size() * sizeof(ledger::Batch),
            network.settings.custody.checking_bytes());
}

TEST_F(GreedyMember, CannotPileUpChecksOfSmallBlocksAndLosesNoneOfThem) {
  const Payloads payloads(3 * custody::Checks::kJobsMax, "x");
  network.node(0).slow_executor = Executor::kCompute;
  Offset offset = 0;
  for (const ledger::HashedBlock& block : extend({}, payloads).blocks)
    send_bytes(std::exchange(offset, offset + block.bytes.size()), block.bytes.view());
  EXPECT_EQ(jobs_waiting(), custody::Checks::kJobsMax);
  resume_workers();
  EXPECT_TRUE(network.run_until_read({0}, 4, payloads));
}

TEST_F(GreedyMember, HasOneQuestionAtATimeWithTheWorkersAndOnlyAFewBehindIt) {
  network.node(0).slow_executor = Executor::kReads;
  network.isolate({0, 4});
  int replies = 0;
  network.node(4).on_liar_polled = [&](const multicast::Actions& actions) {
    for (const auto& [peer, text] : actions.messages)
      replies += std::holds_alternative<custody::ChainReply>(custody::parse_message(text).value()) ? 1 : 0;
  };
  network.run(100ms);
  const std::size_t others = jobs_waiting();
  for (int question = 0; question < 200; ++question) {
    liar->send_message(member_at(0), encode(custody::ChainQuery{kLiar, {2}}));
    network.run(20ms);
  }
  EXPECT_EQ(jobs_waiting() - others, 1);
  resume_workers();
  network.run(2s);
  EXPECT_GT(replies, 1);
  EXPECT_LT(replies, 20);
}

TEST_F(GreedyMember, HasOnlyAFewRepairsWithTheWorkersAndGetsAllInTheEnd) {
  constexpr Offset kRequests = 100;
  network.save(1, 1, std::string(1000, 'x'));
  ASSERT_TRUE(network.run_until_read({0}, 1, {std::string(1000, 'x')}));
  network.isolate({0, 4});
  network.node(0).slow_executor = Executor::kReads;
  for (Offset offset = 0; offset < kRequests; ++offset)
    say(multicast::Request{member_at(1), {2 * offset, 2 * offset + 1}});
  network.run(4ms);
  EXPECT_LT(jobs_waiting(), 10);

  const int before = network.node(0).jobs - static_cast<int>(jobs_waiting());
  resume_workers();
  network.run(100ms);
  EXPECT_GE(network.node(0).jobs - before, kRequests);
}

TEST_F(GreedyMember, CannotPileUpLookUpsWithNotesThatNameOldBlocks) {
  for (std::uint64_t number = 1; number <= 3; ++number) network.save(0, number, "x");
  network.kill(0);
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  network.run(1s);
  network.isolate({0, 4});
  network.run(100ms);
  network.node(0).slow_executor = Executor::kOriginReads;
  const ledger::Incarnation present = network.status(0).incarnation;
  for (std::uint64_t serial = 1'000'000; serial < 1'000'400; ++serial) {
    const ledger::Sequence held = serial % 2 == 0 ? 2 : 0;
    const Bytes note = encode(custody::Note{.echo = {present}, .held = {held}});
    say(multicast::ControlMessage{.body = encode(multicast::Heartbeat{.serial = serial, .note = note})});
  }
  const int before = network.node(0).jobs;
  network.run(4ms);
  EXPECT_EQ(jobs_waiting(), 1);
  resume_workers();
  network.run(200ms);
  EXPECT_LT(network.node(0).jobs - before, 50);
}

// Each may cost a signature check, on the engine's own thread.
TEST_F(GreedyMember, HasOnlySoManyOfItsNotesHeardInAHeartbeat) {
  network.isolate({0});
  network.run(100ms);
  for (std::uint64_t serial = 1; serial <= 2000; ++serial) {
    const Bytes note = encode(custody::Note{.pulse = {incarnation + serial}});
    const multicast::Heartbeat heartbeat{.serial = 1'000'000 + serial, .note = note};
    say(multicast::ControlMessage{.body = encode(heartbeat)});
  }
  ledger::Incarnation promised = 0;
  network.node(4).on_liar_polled = [&](const multicast::Actions& actions) {
    for (const auto& [peer, text] : actions.notes) promised = custody::parse_note(text).value().echo.epoch;
  };
  network.isolate({0, 4});
  network.run(3s);
  EXPECT_GT(promised, incarnation);
  EXPECT_LT(promised, incarnation + 100);
}

// Downloads on their own, without an engine.
class GreedyHolder : public GreedyMember {
 protected:
  GreedyHolder() { context.use(network.roster); }

  // That origin's checkpoints truly are so large.
  void show_checkpoint(MemberId origin, std::size_t bytes) {
    const custody::Subject subject{custody::Subject::Kind::kCheckpoint, origin};
    const Bytes checkpoint = encode(large_checkpoint(context.network, origin, bytes, origin));
    downloads.fetch(subject, origin, checkpoint.size(), network.now);
    send_document(downloads, subject, origin, checkpoint, network.now);
    ASSERT_TRUE(send_document(downloads, subject, origin, checkpoint, {}) == checkpoint);
  }

  store::MemoryFileSystem disk;
  const std::unique_ptr<store::Archive> archive = store::Archive::open(disk, {}).value();
  custody::Context context{.archive = *archive, .carrier = *liar, .workers = network.node(4)};
  custody::Outbox outbox{*liar};
  Random random{1};
  custody::Downloads downloads{context, outbox, random};
};

TEST_F(GreedyHolder, AndItsFriendsCannotKeepManyLongRostersOpenByNeverFillingAWindow) {
  constexpr std::size_t kRosterBytes = 4 << 20, kFragmentBytes = 960;
  context.periods = {10ms, 10ms};
  Instant now = network.now;
  std::map<std::size_t, std::size_t> sent;
  std::size_t kept = 0;
  for (std::size_t turn = 1; turn <= 1000; ++turn) {
    if (turn <= 4) downloads.fetch({}, member_at(turn), kRosterBytes, now);
    downloads.tick(now += context.periods.exchange());
    for (std::size_t holder = 1; holder <= std::min<std::size_t>(turn, 4); ++holder) {
      for (int fragment = 0; fragment < 7 && sent[holder] < kRosterBytes; ++fragment) {
        const Bytes bytes(std::min(kFragmentBytes, kRosterBytes - sent[holder]));
        kept +=
            downloads.on_fragment(member_at(holder), {{}, 2, kRosterBytes, sent[holder], bytes}, now) ? 1 : 0;
        sent[holder] += bytes.size();
      }
    }
  }
  EXPECT_GT(kept, 0);
  EXPECT_LE(kept * kRosterBytes, custody::Downloads::kHeldBytesMax);
}

TEST_F(GreedyHolder, AndItsFriendsCannotKeepManyLongRostersOpenNorPushOutAShortOne) {
  constexpr std::size_t kRosterBytes = 4 << 20, kFragmentBytes = 960;
  const custody::Subject roster;
  Instant now = network.now;
  std::map<std::size_t, std::size_t> sent;
  const auto send = [&](std::size_t holder, std::size_t size, std::size_t until) {
    std::optional<Bytes> whole;
    for (std::size_t& from = sent[holder]; from < until; from += kFragmentBytes) {
      const Bytes bytes(std::min(kFragmentBytes, size - from));
      whole = downloads.on_fragment(member_at(holder), {roster, 2, size, from, bytes}, now);
    }
    return whole.has_value();
  };
  context.periods = {10ms, 10ms};
  for (std::size_t holder = 1; holder <= 4; ++holder) {
    downloads.fetch(roster, member_at(holder), kRosterBytes, now);
    downloads.tick(now += context.periods.exchange());
    for (std::size_t open = 1; open <= holder; ++open) send(open, kRosterBytes, sent[open] + 1);
  }
  for (std::size_t holder = 2; holder <= 4; ++holder) send(holder, kRosterBytes, kRosterBytes - 10'000);

  EXPECT_TRUE(send(1, 100'000, 100'000));
  std::size_t kept = 0;
  for (std::size_t holder = 2; holder <= 4; ++holder)
    kept += send(holder, kRosterBytes, kRosterBytes) ? 1 : 0;
  EXPECT_GT(kept, 0);
  EXPECT_LE(kept * kRosterBytes, custody::Downloads::kHeldBytesMax);
}

TEST_F(GreedyHolder, IsNotMistakenForOneWhoseFloorIsAsLargeAsItsProducersMakeIt) {
  constexpr std::size_t kFragmentBytes = 960, kFloorBytes = 10'000 * kFragmentBytes;
  static_assert(kFloorBytes > custody::Downloads::kHeldBytesMax);
  using Kind = custody::Subject::Kind;
  const std::vector<custody::Subject> subjects{{Kind::kCheckpoint, member_at(1)},
                                               {Kind::kCheckpoint, member_at(2)},
                                               {Kind::kCheckpoint, member_at(3)}};
  for (const custody::Subject subject : subjects) show_checkpoint(subject.origin, kFloorBytes);
  for (const custody::Subject subject : subjects)
    downloads.fetch(subject, subject.origin, kFloorBytes, network.now);

  std::size_t whole = 0;
  for (std::size_t from = 0; from < kFloorBytes; from += kFragmentBytes) {
    for (const custody::Subject subject : subjects) {
      const custody::Fragment fragment{subject, 1, kFloorBytes, from, Bytes(kFragmentBytes)};
      whole += downloads.on_fragment(subject.origin, fragment, network.now) ? 1 : 0;
    }
  }
  EXPECT_EQ(whole, subjects.size());
}

// They are so far away that one window comes in each heartbeat.
TEST_F(GreedyHolder, IsNotMistakenForEachOfManyWhoOfferTheSameLongRoster) {
  constexpr std::size_t kMembers = 60, kWindowBytes = 8 * std::size_t{960}, kWindows = 250;
  ledger::Roster large = *network.roster;
  while (large.members.size() < kMembers) large.members.push_back(test_member(large.members.size()));
  context.use(std::make_shared<ledger::Roster>(large));
  custody::Fragment fragment{{}, 2, kWindows * kWindowBytes, 0, Bytes(kWindowBytes)};
  Instant now = network.now;
  // Backwards, so that only the window which is due is taken.
  const auto send_one_window = [&](MemberId holder) {
    for (std::size_t window = kWindows; window-- > 0;) {
      fragment.from = window * kWindowBytes;
      if (downloads.on_fragment(holder, fragment, now)) return true;
    }
    return false;
  };

  bool is_whole = false;
  for (std::size_t turn = 0; turn < 2 * kWindows && !is_whole; ++turn) {
    for (const MemberId holder : context.peers) {
      downloads.fetch({}, holder, 4 << 20, now);
      is_whole |= send_one_window(holder);
    }
    downloads.tick(now += context.periods.heartbeat);
  }
  EXPECT_TRUE(is_whole);
}

TEST_F(GreedyHolder, IsNotMistakenForEachOfManyWhoOfferTheSameLargeFloor) {
  constexpr std::size_t kStepBytes = 200'000, kSteps = 100, kFloorBytes = kSteps * kStepBytes;
  const custody::Subject floor{custody::Subject::Kind::kCheckpoint, member_at(1)};
  show_checkpoint(floor.origin, kFloorBytes);
  custody::Fragment fragment{floor, 1, kFloorBytes, 0, Bytes(kStepBytes)};
  Instant now = network.now;
  // Backwards, so that only the step which is due is taken.
  const auto send_one_step = [&](MemberId holder) {
    for (std::size_t step = kSteps; step-- > 0;) {
      fragment.from = step * kStepBytes;
      if (downloads.on_fragment(holder, fragment, now)) return true;
    }
    return false;
  };

  // The first to offer it sends nothing at first.
  bool is_whole = false;
  for (std::size_t turn = 0; turn < 3 * kSteps && !is_whole; ++turn) {
    for (std::size_t holder = 1; holder <= 4; ++holder) {
      downloads.fetch(floor, member_at(holder), kFloorBytes, now);
      if (holder > 1 || turn > 10) is_whole |= send_one_step(member_at(holder));
    }
    downloads.tick(now += context.periods.heartbeat);
  }
  EXPECT_TRUE(is_whole);
}

TEST_F(GreedyHolder, CannotKeepALargeFloorOfEveryStreamOpenButMaySendThemInTurn) {
  constexpr std::size_t kStepBytes = 200'000, kFloorBytes = 50 * kStepBytes;
  const auto floor_of = [](std::size_t origin) {
    return custody::Subject{custody::Subject::Kind::kCheckpoint, member_at(origin)};
  };
  for (std::size_t origin = 0; origin <= 4; ++origin) show_checkpoint(member_at(origin), kFloorBytes);
  for (std::size_t origin = 0; origin <= 4; ++origin)
    downloads.fetch(floor_of(origin), kLiar, kFloorBytes, network.now);

  std::size_t kept = 0;
  for (std::size_t from = 0; from < kFloorBytes; from += kStepBytes) {
    for (std::size_t origin = 0; origin <= 4; ++origin) {
      const custody::Fragment fragment{floor_of(origin), 1, kFloorBytes, from, Bytes(kStepBytes)};
      kept += downloads.on_fragment(kLiar, fragment, network.now) ? 1 : 0;
    }
  }
  EXPECT_GT(kept, 0);
  EXPECT_LE(kept * kFloorBytes, custody::Downloads::kHeldBytesMax + kFloorBytes);
}

// m4 offers a floor of m1, whose producers could make it far larger than the memory.
class LargeFloor : public GreedyHolder {
 protected:
  static constexpr MemberId kOrigin = member_at(1);
  static constexpr std::size_t kFloorBytes = 4 << 20;

  LargeFloor() { context.settings.memory_bytes = kFloorBytes / 2; }
  ledger::Checkpoint floor_by(MemberId signer, std::size_t bytes = kFloorBytes) const {
    return large_checkpoint(context.network, kOrigin, bytes, signer);
  }
  // As often as it takes an honest holder.
  Bytes offer(ByteView document, std::size_t size_max = 100 * kFloorBytes) {
    const custody::Subject subject{custody::Subject::Kind::kCheckpoint, kOrigin};
    for (sendings = 1; sendings <= 2; ++sendings) {
      downloads.fetch(subject, kLiar, size_max, network.now);
      if (auto whole = send_document(downloads, subject, kLiar, document, network.now)) return *whole;
    }
    return {};
  }

  int sendings = 0;
};

TEST_F(LargeFloor, IsNotHeldUnlessItsOriginHasSignedItsNumbers) {
  EXPECT_EQ(offer(Bytes(kFloorBytes)).size(), 0);
  EXPECT_EQ(offer(Bytes(kFloorBytes, 0xff)).size(), 0);
  EXPECT_EQ(offer(encode(floor_by(kLiar))).size(), 0);
  ledger::Checkpoint inflated = floor_by(kOrigin);
  inflated.seal = floor_by(kOrigin, 1000).seal;
  EXPECT_EQ(offer(encode(inflated)).size(), 0);
  Bytes padded = encode(floor_by(kOrigin, 1000));
  padded.resize(kFloorBytes);
  EXPECT_EQ(offer(padded).size(), 0);
}

TEST_F(LargeFloor, ComesTwiceAndTheNextOnlyOnce) {
  const Bytes first = encode(floor_by(kOrigin)), next = encode(floor_by(kOrigin, kFloorBytes * 9 / 8));
  EXPECT_TRUE(offer(first) == first);
  EXPECT_EQ(sendings, 2);
  EXPECT_TRUE(offer(next) == next);
  EXPECT_EQ(sendings, 1);
}

// It has a true seal, but stays too large to be kept. And while one that was drawn gets on, no other is.
TEST_F(LargeFloor, ThatIsPaddedCannotHoldOffTheTrueOneForEver) {
  const custody::Subject subject{custody::Subject::Kind::kCheckpoint, kOrigin};
  const Bytes floor = encode(floor_by(kOrigin, 1000));
  Bytes padded = floor;
  padded.resize(kFloorBytes);
  Instant now = network.now;
  downloads.fetch(subject, kOrigin, 100 * kFloorBytes, now);
  downloads.fetch(subject, kLiar, 100 * kFloorBytes, now);
  downloads.tick(now += context.periods.exchange());

  bool is_whole = false;
  for (int turn = 0; turn < 20 && !is_whole; ++turn) {
    send_document(downloads, subject, kLiar, padded, now);
    downloads.fetch(subject, member_at(2), 100 * kFloorBytes, now);
    downloads.tick(now += context.periods.heartbeat);
    is_whole = send_document(downloads, subject, member_at(2), floor, now) == floor;
  }
  EXPECT_TRUE(is_whole);
}

TEST_F(LargeFloor, BeyondTheBudgetOfGapsIsNotHeldThoughItsOriginHasSignedIt) {
  ledger::Roster roster = *network.roster;
  for (std::uint32_t id = 1; id < 5000; ++id)
    roster.members[index_of(kOrigin)].producers.push_back({.id = ledger::ProducerId{id}});
  const auto held_under = [&](ledger::FeatureLevel level) {
    roster.feature_level = level;
    return offer(encode(floor_by(kOrigin)), numbers_bytes_max(roster, kOrigin, 0)).size();
  };
  EXPECT_GT(held_under(ledger::kLevelOfGapBudget - 1), context.settings.memory_bytes);
  EXPECT_EQ(held_under(ledger::kLevelOfGapBudget), 0);
  EXPECT_LE(numbers_bytes_max(roster, kOrigin, 0), context.settings.memory_bytes);
}

// Much of a note repeats what its recipient has chosen, and one that fitted no datagram would end its writer.
TEST(ANote, OfTheLargestSizeFitsTheDatagramThatEveryPathCarries) {
  constexpr std::uint64_t kAny = UINT64_MAX;
  const Bytes note = encode(custody::Note{.roster_version = kAny,
                                          .pulse = {kAny, kAny},
                                          .floor = kAny,
                                          .watermarks = kAny,
                                          .floors = kAny,
                                          .saved = kAny,
                                          .echo = {kAny, kAny},
                                          .held = {kAny},
                                          .floor_held = kAny,
                                          .watermarks_held = kAny});
  multicast::Heartbeat heartbeat{.serial = kAny, .note = note};
  heartbeat.serial_awaited = heartbeat.held_end = heartbeat.report.stream_end = kAny;
  heartbeat.report.terms.emplace();
  constexpr std::size_t kForwardingBytes = 18, kOverheadOfIpv6 = 71;
  EXPECT_LE(encode(heartbeat).size() + kForwardingBytes + kOverheadOfIpv6, multicast::kControlBytesMax);
}

}  // namespace
}  // namespace tallyrun::engine
