#include "custody/trimming/corroboration.h"

namespace tallyrun::custody {

// A floor, and the end of a closed stream, name their blocks by hash.
bool Corroboration::is_in_doubt(MemberId origin) const {
  const Stream& stream = streams_.of(origin);
  const ledger::Tip point = commit_point_(origin);
  const ledger::StreamEnd* end = context_.end_of(origin);
  if (origin == context_.self || point.height <= floors_.height(origin) || (end && end->tip == point))
    return false;
  return stream.start != start_of(origin) || (stream.doubted && point.height <= *stream.doubted);
}

// A busy stream has gone on before anybody is asked.
void Corroboration::tick(Instant now) {
  for (const MemberId origin : context_.origins) {
    Stream& stream = streams_[origin];
    if (stream.start != start_of(origin))
      stream = {start_of(origin), commit_point_(origin).height, now + context_.periods.heartbeat};
    if (now < stream.ask_at || !is_in_doubt(origin)) continue;
    stream.ask_at = now + context_.periods.exchange();
    ask(origin, now);
  }
}

bool Corroboration::can_origin_say(MemberId origin, Instant now) const {
  return context_.is_peer(origin) && context_.carrier.is_live(origin, now) && notes_.of(origin).settled;
}

void Corroboration::ask(MemberId origin, Instant now) {
  const ChainQuery query{origin, Landmark::at(commit_point_(origin))};
  if (can_origin_say(origin, now)) return outbox_.send(origin, query);
  if (const std::optional<MemberId> peer = context_.random_live_peer(random_, now))
    outbox_.send(*peer, query);
}

void Corroboration::on_chain_reply(MemberId peer, const ChainReply& reply, Instant now) {
  const MemberId origin = reply.query.origin;
  if (reply.agrees && reply.query.landmark == Landmark::at(commit_point_(origin)) &&
      (peer == origin || !can_origin_say(origin, now)))
    streams_[origin].doubted.reset();
}

}  // namespace tallyrun::custody
