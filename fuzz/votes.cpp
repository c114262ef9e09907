// A frame of votes, through its decoder and then the counting.
#include "fuzz/target.h"
#include "quorum/voting.h"

namespace tallyrun::quorum {

static Bytes encode(const VoteFrame& frame) {
  Bytes text;
  Writer out{text};
  write_votes(out, frame);
  return text;
}

}  // namespace tallyrun::quorum

namespace tallyrun::fuzz {
namespace {

using namespace quorum;

constexpr MemberId kSelf{0}, kPeer{1};
const Configuration kOfFour{.voters = {kSelf, kPeer, MemberId{2}, MemberId{3}}, .quorum = 3};

}  // namespace

std::vector<Bytes> examples() {
  VoteFrame frame{1};
  for (const Entry::Kind kind : {Entry::Kind::kVote, Entry::Kind::kCommitted, Entry::Kind::kQuery})
    frame.entries.push_back(
        {kind, true, kPeer, mac_of(mac_key({}, kOfFour.digest()), kPeer, 1, kind, {}), 2});
  return {encode(frame)};
}

// Whatever one voter says, it and this node are no quorum.
void check(ByteView input) {
  check_round_trip(input, parse_votes);
  Voting voting{kSelf};
  voting.add_streams(4);
  voting.reconfigure(JointConfiguration::of(kOfFour), [](MemberId) { return ledger::PairSecret{}; });
  voting.set_current(kPeer, true);
  Instant now{};
  for (Height height = 1; height <= 3 && voting.on_votes(kPeer, input, now += 1s); ++height) {
    voting.on_block(kPeer, {{.height = height}, 1});
    voting.on_synced(kPeer, {.height = height});
    TALLYRUN_CHECK(voting.poll(1s, now).committed.empty());
    Bytes text;
    voting.write(kPeer, 100, text);
    TALLYRUN_CHECK(text.size() <= 100 && parse_votes(text));
  }
}

}  // namespace tallyrun::fuzz
