#include "sim/fault/adversary/liar.h"

namespace tallyrun::sim::fault {
namespace {

using namespace multicast;

// The layers of a message, each with lies of its own.
enum Layer : std::uint64_t { kFrame = 1, kHeartbeat, kNote, kMessage, kSilence };

}  // namespace

Liar::Liar(Dice dice, Mutator& mutator, const Registry& registry)
    : dice_{dice}, mutator_{mutator}, registry_{registry} {
  // What the encodings cannot express.
  mutator.after_changing<Range>([](Range& range) {
    if (range.end < range.begin) std::swap(range.begin, range.end);
  });
  mutator.after_changing<custody::Note>([this](custody::Note& note) {
    ledger::Sequence& held = note.held.next;
    if (dice_.chance(0.5)) held = std::max(held, note.consumed);
    note.consumed = std::min(note.consumed, held);
  });
}

void Liar::change_story() {
  story_.key = dice_.next();
  story_.breadth = dice_.spread(0.03, 0.3);
  audiences_ = dice_.chance(0.7) ? SIZE_MAX : dice_.between(1, 2);
}

Slant Liar::slant_for(MemberId victim, double zeal) const {
  return Slant{story_.key, story_.breadth, zeal}.about(index_of(victim) % audiences_);
}

void Liar::remember(const Slice& datagram) {
  constexpr std::size_t kRememberedMax = 100;
  (remembered_.size() < kRememberedMax ? remembered_.emplace_back() : dice_.pick(remembered_)) = datagram;
}

bool Liar::falsify(Frame& frame, MemberId victim, double zeal) {
  const Slant slant = slant_for(victim, zeal);
  // A lie in the envelope would hide all those inside it, so it is told less often.
  const bool is_envelope = std::holds_alternative<ControlMessage>(frame);
  if (is_envelope && dice_.chance(0.9)) return true;
  mutator_.mutate(frame, slant.about(kFrame));
  return !slant.about(kSilence).about(frame.index()).covers() || !dice_.chance(zeal);
}

bool Liar::falsify(Contents& contents, MemberId victim, double zeal) {
  const Slant slant = slant_for(victim, zeal);
  if (contents.heartbeat) mutator_.mutate(*contents.heartbeat, slant.about(kHeartbeat));
  if (contents.note) mutator_.mutate(*contents.note, slant.about(kNote));
  if (!contents.message) return true;
  mutator_.mutate(*contents.message, slant.about(kMessage));
  return !slant.about(kMessage).about(kSilence).about(contents.message->index()).covers() ||
         !dice_.chance(zeal);
}

Frame Liar::recall() {
  std::vector<Frame> frames;
  for (Reader in{dice_.pick(remembered_).view()}; in.left() > 0;) {
    if (std::optional<Frame> frame = read_frame(in)) frames.push_back(*std::move(frame));
  }
  return frames.empty() ? Padding{} : dice_.pick(frames);
}

void Liar::invent(Writer& out, MemberId author) {
  const bool is_made_up = remembered_.empty() || dice_.chance(0.3);
  const Slant slant{dice_.next(), is_made_up ? 0.8 : 0.15};
  if (is_made_up && dice_.chance(0.5)) {
    Contents contents{.message = blank<custody::Message>(dice_)};
    mutator_.mutate(*contents.message, slant);
    return write_with(out, {.kind = ControlMessage::Kind::kOneOff}, contents, author, registry_);
  }
  Frame frame = is_made_up ? blank<Frame>(dice_) : recall();
  if (const auto* envelope = std::get_if<ControlMessage>(&frame); envelope && !is_made_up) {
    Contents contents = contents_of(*envelope);
    // Another's heartbeat would pass for a restart, and so hide what its engine's heartbeats say.
    if (contents.heartbeat && dice_.chance(0.98)) return mutator_.learn(contents);
    mutator_.mutate(contents, slant);
    return write_with(out, *envelope, contents, author, registry_);
  }
  mutator_.mutate(frame, slant);
  write_frame(out, frame);
}

}  // namespace tallyrun::sim::fault
