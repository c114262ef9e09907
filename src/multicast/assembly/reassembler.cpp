#include "multicast/assembly/reassembler.h"

#include <numeric>

#include "multicast/wire/fields.h"
#include "multicast/wire/parity.h"

namespace tallyrun::multicast {
namespace {

// Sixteenths of the memory. Live chunks leave a quarter to the repairs that will turn them into blocks.
constexpr std::size_t kLive = 12, kNearlyFull = 14;
constexpr std::size_t kLarge = 4;  // a block or a backlog that cannot count on finding room
constexpr std::size_t sixteenths(std::size_t count, std::size_t bytes) { return bytes / 16 * count; }
constexpr std::size_t left_of(std::size_t bytes, std::size_t used) { return bytes - std::min(bytes, used); }

// The favoured stream keeps its turn while it gains one part in this many of its block in each span of
// liveness, or this part of what the downlink carries meanwhile.
constexpr double kFavouredSteps = 256, kFavouredPartOfLink = 1.0 / 16;
// While others wait, its first term is as long as the largest block takes on this part of the downlink.
constexpr double kTermPartOfLink = 1.0 / 8;
// By then neighbours, the origin, a claimant and a stranger have all been asked.
constexpr int kAttemptsOfEveryKind = 6;

// Not while another part has the allowance that the block needs, as when this node sends one of its own. Its
// pieces take up to a quarter more than its bytes.
bool could_end(const Context& context, std::size_t memory, std::size_t block_bytes) {
  const std::size_t allowance = context.allowance_left() + left_of(memory, context.memory_for_receiving());
  return block_bytes <= allowance ||
         block_bytes + block_bytes / 4 <= context.memory_for_receiving() + allowance;
}

}  // namespace

// A member that has left keeps its stream: whatever one node holds of it, all still get.
void Reassembler::on_group(Instant now) {
  while (streams_.size() < context_.peers.size())
    streams_.push_back({new_inflow(member_at(streams_.size()), 0, now)});
}

// A peer's mere words can make gaps in every stream, and each costs memory, and time in every scan.
Inflow Reassembler::new_inflow(MemberId origin, Offset from, Instant now) const {
  constexpr std::size_t kGapsInAll = 65'536, kGapsEachMin = 256;
  return {origin, from, now,
          std::clamp<std::size_t>(kGapsInAll / context_.peers.size(), kGapsEachMin, Gaps::kCrowded)};
}

template <typename Change>
void Reassembler::change(MemberId origin, Instant now, Change apply) {
  Inflow& inflow = at(origin).inflow;
  const bool was_whole = inflow.is_whole();
  memory_ -= inflow.memory();
  const std::size_t memory_max = left_of(context_.memory_for_receiving(), memory_);
  apply(inflow);
  inflow.cut_blocks(context_.settings.block_bytes_max, outbox_.actions.candidates, now, memory_max);
  memory_ += inflow.memory();
  if (was_whole && !inflow.is_whole()) unfinished_.insert(origin);
  if (!inflow.gaps().empty()) gap_due_ = std::min(gap_due_, now + patience_);
}

void Reassembler::drop(MemberId origin, std::size_t bytes, Offset kept_end, Instant now) {
  const std::size_t before = memory_;
  change(origin, now, [&](Inflow& inflow) { inflow.shed(bytes, kept_end, now); });
  outbox_.counters.bytes_dropped_for_memory += left_of(before, memory_);
}

// A member that has sent false bytes is heard only when we have asked it for verified ones.
bool Reassembler::is_credible(MemberId from, const ChunkRun& chunk, Instant now) const {
  if (from == chunk.origin || chunk.leg == Leg::kRepair) return true;
  const Suppliers& suppliers = stream(chunk.origin).suppliers;
  return now >= context_.peer(from).misconduct.distrusted_until &&
         !(is_answer(chunk.leg) ? suppliers.must_verify(from, now) : suppliers.has_altered(from, now));
}

// Each piece of a block costs some memory besides its bytes, up to a quarter more. For the largest block
// that much is kept free, since the allowance covers only its bytes.
std::size_t Reassembler::limit() const {
  const std::size_t share = context_.memory_for_receiving();
  return share - std::min(share / 2, context_.settings.block_bytes_max / 4);
}

// What the favoured stream has of the allowance. It is not shared, or one huge block would hold up all
// others.
std::size_t Reassembler::favoured_memory() const {
  if (!favoured_) return 0;
  return std::min(stream(*favoured_).inflow.memory(),
                  context_.allowance_left() + left_of(memory_, context_.memory_for_receiving()));
}

// One more share is for a stream that has nothing in memory yet.
std::size_t Reassembler::equal_share() const { return sixteenths(kLive, limit()) / (unfinished_.size() + 1); }

std::size_t Reassembler::room_for_live() const {
  return left_of(sixteenths(kLive, limit()), shared_memory());
}

void Reassembler::on_chunk(MemberId from, const ChunkRun& chunk, Instant now) {
  if (!is_gathered(chunk.origin) || !is_credible(from, chunk, now)) return;
  Stream& stream = at(chunk.origin);
  if (stream.inflow.head_bytes() > sixteenths(kLarge, limit())) ask_for_favour(chunk.origin, now);
  // What still comes unasked to a muted member is scattered, and far ahead of what it can use.
  if (is_answer(chunk.leg) || !context_.report.muted) push_out_for(chunk, now);
  Inflow::Room room{context_.report.muted ? 0 : room_for_live(), left_of(limit(), shared_memory())};
  if (favoured_ == chunk.origin)
    room.for_head = left_of(context_.memory_for_receiving(), memory_) + context_.allowance_left();
  const bool is_favoured = favoured_ == chunk.origin && chunk.range().end <= stream.inflow.head_end();

  Inflow::Taken taken;
  change(chunk.origin, now,
         [&](Inflow& inflow) { taken = inflow.add(chunk, from, room, now + patience_, now); });
  outbox_.counters.bytes_dropped_for_memory += taken.bytes_without_room;
  if (from != context_.self())
    outbox_.counters.duplicate_bytes += chunk.bytes.size() - taken.bytes - taken.bytes_without_room;
  if (taken.bytes > 0)
    stream.suppliers.on_useful(from, is_answer(chunk.leg), stream.inflow.gaps().first_missing(), now);
  if (taken.unasked) conduct_.of(from).on_bad_repair();
  if (is_favoured) on_favoured(taken, now);
}

bool Reassembler::has_gathered(MemberId origin, Instant since) const {
  const auto is_unfinished = [&](MemberId it) { return is_gathered(it) && !stream(it).inflow.is_whole(); };
  const auto grows = [&](MemberId it) { return is_unfinished(it) && stream(it).inflow.head_grew() >= since; };
  // Nothing is lacking but a block that waits for its turn, and meanwhile its origin admits no other.
  const Report& report = context_.peer(origin).report;
  if (is_gathered(origin) && report.place &&
      stream(origin).inflow.gaps().first_missing() >= report.stream_end)
    return true;
  if (grows(origin)) return true;
  if (!is_unfinished(origin) || !favoured_ || !grows(*favoured_)) return false;
  // It may be waiting for that stream's memory, unless its next bytes are being asked for in vain.
  const Gaps& gaps = stream(origin).inflow.gaps();
  return gaps.empty() || gaps.first().attempts < kAttemptsOfEveryKind ||
         gaps.first().asked_at < since - context_.timing.settling();
}

void Reassembler::push_out_for(const ChunkRun& chunk, Instant now) {
  const std::size_t most = is_answer(chunk.leg) ? limit() : sixteenths(kLive, limit());
  const std::size_t lacking = left_of(shared_memory() + chunk.bytes.size() + Inflow::kPieceBytes, most);
  if (lacking == 0) return;
  const Inflow& own = stream(chunk.origin).inflow;
  const MemberId largest = own.memory() < equal_share() ? largest_stream(favoured_memory()) : chunk.origin;
  const Inflow& other = stream(largest).inflow;
  if (largest != chunk.origin && other.memory() > equal_share()) {
    // A large block is given time to end. Several would otherwise keep pushing each other out.
    const bool is_rival = own.head_bytes() > equal_share() && !is_answer(chunk.leg);
    const bool keeps_head =
        largest == favoured_ || is_rival || now - other.head_began() < context_.timing.settling();
    const std::size_t before = memory_;
    drop(largest, lacking, keeps_head ? other.head_end() : 0, now);
    // But not one that comes in crumbs, which cost far more than the block's bytes.
    const std::size_t left = left_of(lacking, before - memory_);
    if (left > 0 && other.memory() > 2 * (other.head_bytes() + Inflow::kPieceBytes))
      drop(largest, left, 0, now);
    return;
  }
  // Any member can send bytes in this stream's name that lie too far ahead ever to be verified.
  drop(chunk.origin, lacking, std::max(chunk.range().end + equal_share(), own.head_end()), now);
}

MemberId Reassembler::largest_stream(std::size_t spared_of_favoured) const {
  const auto largest = std::ranges::max_element(unfinished_, {}, [&](MemberId origin) {
    return left_of(stream(origin).inflow.memory(), origin == favoured_ ? spared_of_favoured : 0);
  });
  return largest == unfinished_.end() ? context_.self() : *largest;
}

void Reassembler::on_favoured(const Inflow::Taken& taken, Instant now) {
  const double step =
      std::min(static_cast<double>(stream(*favoured_).inflow.head_bytes()) / kFavouredSteps,
               context_.report.downlink.bytes_in(context_.timing.liveness()) * kFavouredPartOfLink);
  if (static_cast<double>(favoured_bytes_ += taken.bytes) > step) {
    favoured_since_ = now;
    favoured_bytes_ = 0;
  }
  if (taken.bytes_without_room == 0) return;
  // Streams that were favoured before may have left unfinished blocks behind, and then none could end.
  if (const MemberId largest = largest_stream(SIZE_MAX); largest != favoured_)
    drop(largest, SIZE_MAX, 0, now);
}

// Any member can make us believe in a backlog. So some of it must rest on the word of more origins, each
// for its own stream, than may be lying.
bool Reassembler::is_outgrown_by(std::uint64_t backlog_bytes, Instant now) const {
  if (backlog_bytes <= sixteenths(kLarge, context_.memory_for_receiving())) return false;
  std::vector<std::uint64_t> behind;
  for (const Peer& origin : context_.peers) {
    // One that is behind itself may be the only holder of its tail, which must then come through the relays.
    const Offset end =
        context_.is_live(origin, now) && !origin.report.catching_up ? origin.report.stream_end : 0;
    behind.push_back(left_of(end, stream(origin.id).inflow.gaps().first_missing()));
  }
  const auto honest = behind.begin() + static_cast<std::ptrdiff_t>(context_.group.hostile_max());
  std::ranges::nth_element(behind, honest, std::greater{});
  return std::accumulate(honest, behind.end(), std::uint64_t{0}) >
         sixteenths(1, context_.memory_for_receiving());
}

void Reassembler::on_sent(const Sent& sent, Instant now) {
  if (sent.range.size() <= kTrainBytesMax) on_lost(sent.origin, sent.range, now);
}

void Reassembler::on_lost(MemberId origin, Range range, Instant now) {
  if (is_parity(range.end)) return;
  if (!is_gathered(origin) || range.end <= stream(origin).inflow.gaps().first_missing()) return;
  const Instant due = now + context_.timing.reordering();
  change(origin, now, [&](Inflow& inflow) { inflow.extend(range.end, now + patience_, now); });
  if (at(origin).inflow.gaps().hasten(range, due)) gap_due_ = std::min(gap_due_, due);
}

void Reassembler::on_have(MemberId from, const Have& have, Instant now) {
  if (!is_gathered(have.origin) || have.end <= stream(have.origin).inflow.gaps().first_missing()) return;
  const Instant due = now + context_.timing.neighbours_lead();
  change(have.origin, now, [&](Inflow& inflow) { inflow.extend(have.end, now + patience_, now); });
  if (gaps(have.origin).name_holder(from, have.end, due, due + context_.peer(from).path.round_trip()))
    gap_due_ = std::min(gap_due_, due);
}

// When the relays' queues leap, what is missing is stuck in them, and asking for it would lengthen them.
void Reassembler::set_patience(Duration patience, Instant now) {
  const Timing& timing = context_.timing;
  if (patience > std::max(patience_ + timing.relay_queue_target(), timing.patience_usual()))
    revise_patience(patience, now);
  patience_ = patience;
}

void Reassembler::revise_patience(Duration patience, Instant now) {
  const Duration sooner = std::exchange(patience_, patience) - patience;
  for (const MemberId origin : unfinished_)
    gaps(origin).advance_unasked(sooner, context_.timing.relay_queue_max());
  gap_due_ = now;
}

void Reassembler::on_claim(MemberId from, MemberId origin, Offset end, Instant now) {
  if (!is_gathered(origin)) return;
  const Timing& timing = context_.timing;
  const bool from_origin = from == origin && !context_.peer(from).report.gathering;
  const bool can_be_asked = context_.is_direct(context_.peer(from), now);
  if (can_be_asked && end > stream(origin).inflow.gaps().first_missing()) at(origin).suppliers.on_claim(from);
  // While there is nothing to supply, a liar must not earn a long term for the next block.
  if (from_origin && end <= stream(origin).inflow.accepted()) suppliers(origin).sole() = {};
  if (stream(origin).inflow.is_inside_head(end)) contest_length(origin, now);
  change(origin, now, [&](Inflow& inflow) {
    // The origin's word comes straight, while its chunks make a detour and wait in a queue.
    inflow.extend(end, now + patience_ + (from == origin ? timing.detour() : 0s), now);
    if (from_origin) inflow.on_origin_claim(end, timing.liveness() + patience_, now);
  });
}

// A member has verified a block that ends inside the one in progress. Its word may be as false as that
// length, so the block has a term in which to end, whatever comes of it meanwhile.
void Reassembler::contest_length(MemberId origin, Instant now) {
  const Inflow& inflow = stream(origin).inflow;
  const Peer& author = context_.peer(origin);
  // An origin that is sending refutes a false length itself. One that is not may say that the block ends.
  const bool origin_settles_it = context_.is_live(author, now) &&
                                 (!author.report.gathering || author.report.stream_end >= inflow.head_end());
  SoleSupplier& sole = suppliers(origin).sole();
  if (origin_settles_it || now - inflow.head_began() < sole.term(context_.timing)) return;
  sole.give_up(now);
  change(origin, now, [&](Inflow& contested) { contested.doubt_length(now); });
}

void Reassembler::seek(MemberId origin, Offset offset, bool gathering, Instant now) {
  memory_ -= stream(origin).inflow.memory();
  // False blocks end in a pause, after which their sender must not start afresh.
  const bool stays = offset == stream(origin).inflow.accepted();
  const SoleSupplier sole = stays ? suppliers(origin).sole() : SoleSupplier{};
  at(origin) = {new_inflow(origin, offset, now), gathering, now};
  suppliers(origin).sole() = sole;
  std::erase_if(accusations_, [&](const auto& entry) { return entry.first.first == origin; });
  std::erase_if(outbox_.actions.candidates,
                [&](const Extract& candidate) { return candidate.origin == origin; });
}

Inflow::Verdict Reassembler::accept(MemberId origin, Offset end, Instant now) {
  Inflow::Verdict verdict;
  bool known = true;
  change(origin, now, [&](Inflow& inflow) { known = inflow.accept(end, verdict, now); });
  suppliers(origin).sole() = {};
  turns_.on_block_ended(origin);
  // Just after a fence, honest members may still have been passing on the history that it cut off.
  if (now - stream(origin).sought > context_.timing.liveness()) {
    for (const Source& source : verdict.wrong) blame(origin, source, now);
  }
  // What else has come of the stream is probably spoiled too.
  if (!verdict.wrong.empty())
    change(origin, now, [&](Inflow& inflow) { inflow.shed(SIZE_MAX, inflow.head_end(), now); });
  if (favoured_ == origin && stream(origin).inflow.memory() == 0) favoured_.reset();
  if (!known) seek(origin, end, stream(origin).gathering, now);
  return verdict;
}

void Reassembler::blame(MemberId origin, const Source& source, Instant now) {
  Misconduct& misconduct = conduct_.of(source.from);
  const bool is_assured = source.assurance != Assurance::kNone;
  if (source.from != context_.self())
    is_assured ? misconduct.on_false_chunk(now) : misconduct.on_bad_repair();
  at(origin).suppliers.on_false_bytes(source.from, is_assured, now);
  if (source.assurance == Assurance::kVerified) {
    const Accusation fresh{{origin, source.from, source.range.begin, now + context_.timing.settling()},
                           source.since};
    ++accusations_.try_emplace({origin, source.from}, fresh).first->second.chunks;
  }
  // Not all of so many origins can have framed it.
  const auto spoiled = std::ranges::count_if(
      streams_, [&](const Stream& it) { return it.suppliers.has_altered(source.from, now); });
  if (std::cmp_greater(spoiled, context_.group.hostile_max()))
    misconduct.distrust_until(now + Offenders::kTermFirst);
}

// A member that has lost its disk may have sent from one history, and hold another now. So one run of it must
// have done both, which only a heartbeat after its reply can show.
void Reassembler::judge_accused(Instant now) {
  std::erase_if(accusations_, [&](const auto& entry) {
    const auto& [dispute, sent_at, upheld_at, chunks] = entry.second;
    const Peer& accused = context_.peer(dispute.peer);
    if (accused.restarted + context_.timing.last_run_heard() > sent_at) return true;
    if (accused.reported > upheld_at) {
      conduct_.of(dispute.peer).on_altered(chunks);
      return true;
    }
    if (now >= dispute.lapses_at) return true;
    if (upheld_at == kNever) outbox_.actions.disputes.push_back(dispute);
    return false;
  });
}

void Reassembler::uphold(const Dispute& dispute, Instant now) {
  const auto found = accusations_.find({dispute.origin, dispute.peer});
  if (found != accusations_.end() && found->second.dispute == dispute) found->second.upheld_at = now;
}

void Reassembler::reject(MemberId origin, Instant now) {
  suppliers(origin).sole().on_false_block(now);
  std::erase_if(outbox_.actions.candidates,
                [&](const Extract& candidate) { return candidate.origin == origin; });
  change(origin, now, [&](Inflow& inflow) { inflow.reject(now); });
  gap_due_ = now;
}

// Requests that go unanswered show nothing, if the origin says that the bytes exist: the link may be losing
// them, and starting again would only load it more.
bool Reassembler::is_hopeless(MemberId origin, Instant now) const {
  const Inflow& inflow = stream(origin).inflow;
  const Peer& author = context_.peer(origin);
  const bool is_promised = author.report.place || author.report.stream_end > inflow.gaps().first_missing();
  if (inflow.is_whole() || (is_promised && context_.is_live(author, now))) return false;
  const bool tried = inflow.gaps().empty() || inflow.gaps().first().attempts >= kAttemptsOfEveryKind;
  return tried && now - std::max(inflow.progressed(), inflow.head_grew()) > context_.timing.settling();
}

void Reassembler::forget_hopeless(Instant now) {
  std::erase_if(unfinished_, [&](MemberId origin) {
    if (is_hopeless(origin, now)) change(origin, now, [&](Inflow& stuck) { stuck.forget_pieces(now); });
    return stream(origin).inflow.is_whole();
  });
}

void Reassembler::make_way(Instant now) {
  for (const MemberId origin : unfinished_) {
    const Inflow& inflow = stream(origin).inflow;
    if (now - std::max(inflow.progressed(), inflow.head_grew()) > context_.timing.settling())
      drop(origin, left_of(memory_, context_.memory_for_receiving()), 0, now);
  }
}

// If it does not, and has ended no block, it is put back.
bool Reassembler::keeps_favour(Instant now) {
  const Inflow& inflow = stream(*favoured_).inflow;
  if (inflow.accepted() != favoured_accepted_) return false;
  const Duration span = context_.timing.liveness();
  const auto streams = static_cast<Duration::rep>(unfinished_.size());
  if (inflow.is_whole() || now - favoured_since_ > span) {
    turns_.put_back(*favoured_, now + span * streams);
    return false;
  }

  const Duration waited = now - std::min(now, favour_wanted_since_);
  if (turns_.is_resting(*favoured_, now)) return waited <= span;
  const Duration each = waited / turns_.terms_of(*favoured_);
  const double carried = context_.report.downlink.bytes_in(each) * kTermPartOfLink;
  if (each <= context_.timing.settling() || carried <= static_cast<double>(context_.settings.block_bytes_max))
    return true;
  turns_.on_overstayed(*favoured_, now + waited * streams);
  return false;
}

void Reassembler::ask_for_favour(MemberId origin, Instant now) {
  turns_.ask(origin);
  if (origin != favoured_) favour_wanted_since_ = std::min(favour_wanted_since_, now);
  if (favoured_ && keeps_favour(now)) return;
  favour_wanted_since_ = kNever;
  favoured_ = turns_.give(now);
  favoured_accepted_ = stream(*favoured_).inflow.accepted();
  favoured_since_ = now;
}

// Fetched side by side, large blocks would fill the memory before any had ended. So those that have most go
// on.
bool Reassembler::is_crowded_out(MemberId origin, Instant now) const {
  const Inflow& own = stream(origin).inflow;
  if (own.head_bytes() <= equal_share()) return false;
  std::size_t ahead = 0;
  for (const MemberId other : unfinished_) {
    const Inflow& inflow = stream(other).inflow;
    const bool grows = now - inflow.head_grew() < context_.timing.liveness();
    if (grows && other != favoured_ && std::pair{inflow.memory(), other} > std::pair{own.memory(), origin})
      ahead += inflow.head_bytes();
  }
  return ahead > 0 && ahead + own.head_bytes() > sixteenths(kLive, limit());
}

Offset Reassembler::room_end(MemberId origin, Instant now) {
  const bool has_room = shared_memory() < sixteenths(kNearlyFull, limit()) ||
                        stream(origin).inflow.memory() < equal_share() / 2;
  if (has_room && !is_crowded_out(origin, now)) return kOffsetMax;
  if (!could_end(context_, memory_, stream(origin).inflow.head_bytes())) return 0;
  ask_for_favour(origin, now);
  return favoured_ == origin ? stream(origin).inflow.head_end() : 0;
}

}  // namespace tallyrun::multicast
