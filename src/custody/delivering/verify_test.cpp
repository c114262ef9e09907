#include "custody/delivering/verify.h"

#include "store/test_streams.h"

namespace tallyrun::custody {
namespace {

std::size_t count_verified(const std::vector<Slice>& run, MemberId origin = store::kPeer) {
  const ledger::PublicKey key = store::key_of(store::kPeer).public_key();
  const ledger::Roster roster{.network = store::kNetwork, .members = {{.id = origin, .keys = {key}}}};
  return check_run(roster, origin, run).blocks.size();
}

TEST(VerifyRun, StopsBeforeTheBlockInWhichAnyByteWasChanged) {
  store::TestStream stream{store::kPeer};
  std::vector<Slice> run;
  while (run.size() < 3) run.push_back(stream.grow(1, 10).bytes);
  EXPECT_EQ(count_verified(run), 3);
  EXPECT_EQ(count_verified(run, store::kSelf), 0);

  for (std::size_t block = 0; block < run.size(); ++block) {
    for (std::size_t position = 0; position < run[block].size(); ++position) {
      Bytes bytes{run[block].view().begin(), run[block].view().end()};
      bytes[position] ^= 1;
      std::vector<Slice> altered = run;
      altered[block] = Slice::adopt(bytes);
      ASSERT_EQ(count_verified(altered), block) << "byte " << position;
    }
  }
}

TEST(VerifyRun, StopsAtTheFirstBlockThatItsOriginHasNotSigned) {
  const ledger::SigningKey forger{ledger::Seed{99}}, owner = store::key_of(store::kPeer);
  const auto chain = [&](auto is_genuine) {
    std::vector<Slice> run;
    for (ledger::Tip tip; run.size() < 33;) {
      const ledger::HashedBlock block = ledger::seal_block({store::kNetwork, store::kPeer}, tip, {},
                                                           is_genuine(run.size()) ? owner : forger);
      run.push_back(block.bytes);
      tip = block.tip_after(tip);
    }
    return run;
  };
  for (std::size_t genuine = 0; genuine <= 33; ++genuine) {
    EXPECT_EQ(count_verified(chain([&](std::size_t index) { return index < genuine; })), genuine);
  }
  for (std::size_t forged = 0; forged < 33; ++forged)
    EXPECT_EQ(count_verified(chain([&](std::size_t index) { return index != forged; })), forged);
}

TEST(CheckRuns, GivesEachRunItsOwnVerdictWhateverIsWrongWithAnother) {
  ledger::Roster roster{.network = store::kNetwork, .version = 1};
  std::vector<UncheckedRun> runs;
  // More signatures than are checked at once.
  for (MemberId origin{}; runs.size() < 9; origin = member_at(runs.size())) {
    const ledger::PublicKey key = store::key_of(origin).public_key();
    roster.members.push_back({.id = origin, .keys = {key}, .producers = {{.key = key}}});
    store::TestStream stream{origin};
    runs.push_back({origin, {stream.grow(3, 5000).bytes, stream.grow(4, 10).bytes}});
  }
  for (std::size_t victim = 0; victim < runs.size(); ++victim) {
    const Slice second = runs[victim].candidates.back();
    for (std::size_t position = victim; position < second.size(); position += 37) {
      Bytes bytes{second.view().begin(), second.view().end()};
      bytes[position] ^= 1;
      std::vector<UncheckedRun> altered = runs;
      altered[victim].candidates.back() = Slice::adopt(bytes);
      for (std::size_t index = 0; const CheckedRun& run : check_runs(roster, altered)) {
        ASSERT_EQ(run.blocks.size(), index++ == victim ? 1 : 2) << "byte " << position;
        ASSERT_EQ(run.sound, run.blocks.size());
      }
    }
    ledger::Roster strict = roster;
    strict.members[victim].producers.front().key = ledger::SigningKey{ledger::Seed{99}}.public_key();
    for (std::size_t index = 0; const CheckedRun& run : check_runs(strict, runs)) {
      ASSERT_EQ(run.flaw.has_value(), index == victim);
      ASSERT_EQ(run.sound, index++ == victim ? 0 : 2);
    }
  }
}

}  // namespace
}  // namespace tallyrun::custody
