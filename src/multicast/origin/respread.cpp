#include "multicast/origin/respread.h"

namespace tallyrun::multicast {
namespace {

// Less than this is fetched quickly enough.
constexpr std::uint64_t kTailBytesMin = 512 << 10;
constexpr std::size_t kReadBytesMax = 256 << 10;
constexpr std::size_t kDatagramsOfBulk = 4;  // a shorter run of requests is for an ordinary loss
constexpr std::size_t kPeersMin = 3;         // among fewer, relays save nothing

}  // namespace

void Respread::on_plan(Offset own_end, Instant now) {
  const Offset end = std::min(context_.vouched(&Peer::held_end, now), own_end);
  if (!context_.hears_enough(now)) cut_off_at_ = now;
  if (end > held_end_) {
    held_end_ = end;
    // The first news after a cut is of what they got before it.
    if (now - cut_off_at_ > context_.timing.news_delay()) held_grew_ = now;
    first_asker_.reset();
  }
  if (held_end_ >= own_end || context_.neighbours.empty()) all_held_at_ = now;
  const bool is_stuck = now - std::max(held_grew_, all_held_at_) > context_.timing.liveness();
  stuck_tail_ = is_stuck ? Range{held_end_, own_end} : Range{};
  // What an honest member holds is left to repair.
  if (!reading_ && running()) left_.begin = std::clamp(held_end_, left_.begin, left_.end);
  if (running()) return;
  if (const Range withheld = dispatcher_.take_withheld().within({held_end_, own_end}); !withheld.empty())
    begin(withheld);
}

void Respread::begin(Range tail) {
  left_ = round_ = tail;
  gone_before_ = gone_round_;
  first_asker_.reset();
}

bool Respread::on_request(MemberId from, Range range, Offset own_end, Instant now) {
  // A host that is short of CPU asks for a datagram or two at a time.
  Range& run = asked_[from];
  const bool continues = run.begin <= range.begin && range.begin <= run.end;
  run = continues ? Range{run.begin, std::max(run.end, range.end)} : range;
  const bool is_bulk = run.size() >= kDatagramsOfBulk * context_.datagram_bytes;
  // Relays send nothing to a member that is muted.
  const bool relays_help = context_.neighbours.size() >= kPeersMin && !context_.peer(from).report.muted;
  if (!relays_help || range.begin < held_end_) return false;
  // What has gone round and is not held yet is one range, which grows at either end.
  const Range gone = gone_round_.end > held_end_ ? gone_round_ : Range{range.begin, range.begin};
  const Range tail = range.begin < gone.begin ? Range{range.begin, gone.begin} : Range{gone.end, own_end};
  const bool stuck = now - held_grew_ > context_.timing.liveness();
  if (is_bulk && !running() && stuck && !tail.empty() && tail.size() >= kTailBytesMin) {
    if (!first_asker_) first_asker_ = from;
    if (first_asker_ != from) {
      begin(tail);
      gone_round_ = {std::min(gone.begin, tail.begin), std::max(gone.end, tail.end)};
    }
  }
  // What has been read may wait in the dispatcher for seconds, if the network is busy.
  const Offset sent_end = left_.begin - std::min<Offset>(left_.begin, dispatcher_.bytes_to_send_again());
  return dispatcher_.may_send_again() && !range.within(round_).within({sent_end, round_.end}).empty();
}

std::optional<Read> Respread::poll() {
  const std::size_t bytes = std::clamp<std::size_t>(context_.memory_for_sending() / 2, 1, kReadBytesMax);
  if (!running() && dispatcher_.bytes_to_send_again() == 0) round_ = {};
  if (!running() || reading_ || dispatcher_.bytes_to_send_again() > bytes / 2) return std::nullopt;
  // A large block that waits behind the round may have taken all of the share.
  const std::size_t memory = dispatcher_.memory() + bytes, share = context_.memory_for_sending();
  if (memory > share &&
      (memory - dispatcher_.next_block().size() > share || bytes > context_.allowance_left()))
    return std::nullopt;
  reading_ = left_.begin;
  return Read{kReadId, context_.self(), left_.within({0, left_.begin + bytes}), context_.self()};
}

void Respread::on_read(Slice bytes) {
  if (std::exchange(reading_, std::nullopt) != left_.begin || !running()) return;
  // An origin that has just restarted hands out nothing yet, so such a round must be able to begin again.
  if (bytes.empty() || bytes.size() > left_.size()) {
    left_ = round_ = {};
    gone_round_ = gone_before_;
    return;
  }
  const Offset offset = std::exchange(left_.begin, left_.begin + bytes.size());
  dispatcher_.send_again({offset, std::move(bytes)});
}

}  // namespace tallyrun::multicast
