#include "custody/checking/holes.h"

namespace tallyrun::custody {
namespace {

bool divides(Offset offset, Range range) { return range.begin < offset && offset < range.end; }

}  // namespace

std::vector<Range> Holes::Stream::untried() const {
  std::vector<Range> rest = holes;
  std::erase_if(rest, [&](Range hole) { return failed.contains(hole.end); });
  return rest;
}

std::vector<MemberId> Holes::survey() {
  for (auto& [origin, stream] : streams_) stream.holes.clear();
  for (const auto& [origin, range] : context_.archive.unreadable()) {
    if (context_.roster->find_present_or_former(origin) != nullptr) add(origin, range);
  }
  std::vector<MemberId> origins;
  for (auto& [origin, stream] : streams_) {
    std::erase_if(stream.failed,
                  [&, its = origin](const auto& entry) { return !ending_at(its, entry.first); });
    tell_readers(origin, stream);
    if (!stream.holes.empty()) origins.push_back(origin);
  }
  std::erase_if(streams_, [](const auto& entry) { return entry.second.holes.empty(); });
  return origins;
}

// The part below the floor has no hash to go by until the rest is mended.
void Holes::add(MemberId origin, Range hole) {
  if (const Offset known = known_tip(origin).offset; divides(known, hole))
    add(origin, {std::exchange(hole.begin, known), known});
  if (const Offset floor = floors_.known(origin).tip.offset; divides(floor, hole)) hole.begin = floor;
  streams_[origin].holes.push_back(hole);
}

// Each failure turns to the other end of the copy, so that many lost holes at one do not delay the other.
Range Holes::choose(MemberId origin, Random& random) const {
  const Stream& stream = streams_.at(origin);
  const std::vector<Range> untried = stream.untried();
  if (!untried.empty()) return stream.failed.size() % 2 == 0 ? untried.front() : untried.back();
  return stream.holes[stream.holes.size() > 1 ? random.below(stream.holes.size()) : 0];
}

void Holes::on_failed(MemberId origin, Range hole) {
  Stream& stream = streams_.at(origin);
  if (stream.failed[hole.end]) return;
  tell_readers(origin, stream);
  context_.run(
      context_.reads_of(origin),
      [&archive = context_.archive, origin, hole] { return archive.tip_at(origin, hole.begin); },
      [this, origin, hole](const absl::StatusOr<ledger::Tip>& before, Instant) {
        if (!streams_.contains(origin) || !streams_.at(origin).failed.contains(hole.end)) return;
        if (!absl::IsUnavailable(before.status()))
          streams_.at(origin).failed[hole.end] = before.value_or(ledger::Tip{});
      });
}

std::optional<MemberId> Holes::find_holder(MemberId origin, Range hole) {
  const store::Extent copy = context_.archive.extent(origin);
  ledger::Tip& until = streams_.at(origin).asked_until;
  if (until.offset < hole.end)
    until = hole.end <= commits_.of(origin).offset ? commits_.of(origin) : copy.end;
  const ledger::Tip& floor = floors_.known(origin).tip;
  const ledger::Tip& from =
      floor.offset <= hole.begin && floor.offset > copy.begin.offset ? floor : copy.begin;
  return copies_.who_says(origin, [&](const Keeping::Word& word) {
    return word.kept_from <= from.next_sequence && until.next_sequence <= word.kept;
  });
}

void Holes::tell_readers(MemberId origin, const Stream& stream) {
  const std::vector<Range> untried = stream.untried();
  const std::optional<Offset> from = untried.empty() ? std::nullopt : std::optional{untried.front().begin};
  const bool has_failed = !stream.failed.empty();
  const Feed::Stream told = feed_.stream(origin);
  if (told.untried_from != from) feed_.set(origin, &Feed::Stream::untried_from, from);
  if (told.unmended != has_failed) feed_.set(origin, &Feed::Stream::unmended, has_failed);
}

std::optional<Range> Holes::ending_at(MemberId origin, Offset end) const {
  if (!streams_.contains(origin)) return std::nullopt;
  const std::vector<Range>& holes = streams_.at(origin).holes;
  const auto found = std::ranges::lower_bound(holes, end, {}, &Range::end);
  return found != holes.end() && found->end == end ? std::optional{*found} : std::nullopt;
}

bool Holes::is_damaged(MemberId origin, Range hole) const {
  return std::ranges::any_of(context_.archive.damage(), [&](const store::Damage& it) {
    return it.origin == origin && it.range.begin <= hole.begin && hole.end <= it.range.end;
  });
}

// The origin log is on the other disk than that record, and may have come back with another history.
ledger::Tip Holes::known_tip(MemberId origin) const {
  return origin == context_.self ? ledger::Tip{} : commits_.of(origin);
}

std::optional<ledger::Tip> Holes::sound_until(MemberId origin) const {
  if (origin == context_.self || !streams_.contains(origin)) return std::nullopt;
  const ledger::Tip committed = commits_.of(origin);
  const auto& failed = streams_.at(origin).failed;
  const auto first = failed.upper_bound(committed.offset);
  if (first == failed.end()) return std::nullopt;
  const auto& [end, before] = *first;
  if (!before || !is_damaged(origin, {end - 1, end})) return std::nullopt;
  return before->height > committed.height ? *before : committed;
}

}  // namespace tallyrun::custody
