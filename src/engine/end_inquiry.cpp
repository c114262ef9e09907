#include "engine/end_inquiry.h"

namespace tallyrun::engine {

using Stream = custody::Feed::Stream;

void EndInquiry::on_note(MemberId origin, const custody::Note& note) {
  if (!note.saved) return;
  const Stream stream = parts_.feed.stream(origin);
  if (!stream.has_open_question()) return;
  const custody::Pulse pulse{parts_.startup.epoch(), parts_.keeper.latest().own.counter};
  const Round round = rounds_.try_emplace(origin, Round{stream.questions, pulse}).first->second;
  if (note.echo <= round.pulse || !confirms_our_end(origin, note)) return;
  rounds_.erase(origin);
  parts_.feed.set(origin, &Stream::answer, {round.questions, *note.saved});
}

// Until the origin's start has committed, a tail that it has not seen may yet do so.
bool EndInquiry::confirms_our_end(MemberId origin, const custody::Note& note) const {
  const quorum::Link& last = parts_.commits.voting().synced(origin);
  return last.epoch == note.pulse.epoch && last.tip.next_sequence == note.saved &&
         last.tip == parts_.commits.point(origin) && !parts_.standings.catch_up().is_behind(origin);
}

}  // namespace tallyrun::engine
