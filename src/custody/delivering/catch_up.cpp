#include "custody/delivering/catch_up.h"

namespace tallyrun::custody {

void CatchUp::on_announced(MemberId origin, ledger::Sequence next) {
  Stream& stream = stream_of(origin);
  // An origin that has lost its disk may go on with less than it once announced.
  stream.target = std::min(stream.target.value_or(next), next);
}

void CatchUp::on_held(MemberId origin, ledger::Sequence next) {
  Stream& stream = stream_of(origin);
  stream.has_grown |= next > stream.held.value_or(next);
  stream.held = next;
}

void CatchUp::tick(Instant now) {
  for (Stream& stream : streams_) {
    if (std::exchange(stream.has_grown, false)) stream.grew_at = now;
  }
}

bool CatchUp::has_heard(MemberId origin) const {
  return index_of(origin) < streams_.size() && streams_[index_of(origin)].target;
}

bool CatchUp::is_current(MemberId origin) const {
  return index_of(origin) < streams_.size() && streams_[index_of(origin)].is_current();
}

bool CatchUp::has_grown_since(MemberId origin, Instant since) const {
  return index_of(origin) < streams_.size() && streams_[index_of(origin)].grew_at > since;
}

CatchUp::Stream& CatchUp::stream_of(MemberId origin) {
  streams_.resize(std::max(streams_.size(), index_of(origin) + 1));
  return streams_[index_of(origin)];
}

}  // namespace tallyrun::custody
