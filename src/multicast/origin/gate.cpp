#include "multicast/origin/gate.h"

namespace tallyrun::multicast {
namespace {

constexpr double kBlockBytesLeast = 512;  // below it, the header would be a fifth of the block
// Blocks of these sizes spend 2% and under 1% on their header and signature.
constexpr double kBlockBytesFair = 6000;
constexpr double kBlockBytesThrifty = 16'000;
// Every member also gets five bytes from each voter. So many more keep that within the 2%.
constexpr double kBlockBytesPerVoter = 250;
constexpr double kBlockBytesAmple = 1'000'000;  // larger ones save nothing more
constexpr double kBlockMaxDivisor = 4;          // the last batch of a block may overshoot the size
constexpr Duration kBacklogClearing = 2s;       // the usual deadline of a submission
// What headers and headroom leave of a link.
constexpr double kSqueezed = 0.93;

}  // namespace

// A block is paid for after it has passed, so a thousand quiet streams would each get one through at any
// rate. In a full network a quiet stream therefore begins at a random point of a small block's time.
void Gate::draw_first_turn(std::size_t bytes, Instant now) {
  if (!plan_.contended || pacer_.debt(now) > 0) return;
  const double block = std::min(static_cast<double>(bytes), kBlockBytesFair);
  first_turn_ = now + random_.up_to(dispatcher_.rate().time_for(block));
}

void Gate::on_offered(std::size_t bytes, Instant now) {
  if (offered_.rate(now).bytes_in(1s) < kBlockBytesLeast) draw_first_turn(bytes, now);
  offered_.add(static_cast<double>(bytes), now);
  offered_usually_.add(static_cast<double>(bytes), now);
}

void Gate::on_admitted(std::size_t bytes, std::size_t batches, Instant now) {
  batch_pacer_.charge(static_cast<double>(batches + 1), now);  // the block has a signature too
  pacer_.charge(static_cast<double>(bytes), now);
  waiting_bytes_ -= std::min(waiting_bytes_, bytes);
  if (waiting_bytes_ == 0) pacer_.set_rate(pacer_.rate(), context_.timing.admission_credit(), now);
}

double Gate::block_bytes_for(Rate rate) const {
  const Timing& timing = context_.timing;
  const auto voters = static_cast<double>(context_.voters);
  // On links so narrow that one block is much work for all relays together, it would fill their queues.
  const double fair = std::min({kBlockBytesFair + kBlockBytesPerVoter * voters, kBlockBytesThrifty,
                                plan_.output_each.bytes_in(timing.trips(1, 40))});
  const auto up_to = [&](double bytes, Duration span) { return std::min(bytes, rate.bytes_in(span)); };
  const double wanted =
      std::max({rate.bytes_in(timing.block_span()), up_to(kBlockBytesThrifty, timing.thrifty_block_span()),
                plan_.contended ? up_to(fair, timing.block_span_max()) : 0});
  const double most =
      std::min(kBlockBytesAmple, static_cast<double>(context_.settings.block_bytes_max) / kBlockMaxDivisor);
  return std::max(std::min(wanted, most), kBlockBytesLeast);
}

// Every member checks every batch's signature, so tiny batches could use up everybody's CPU within a fair
// share of bytes. An origin therefore gets the same part of the checks as of the network's bytes.
Rate Gate::batches_allowed() const {
  // No member is believed to have less, or any one could throttle all.
  constexpr Processor kLeastBelieved{.checks_per_core = Rate{24'000}};
  if (plan_.intake_least == kUnlimited) return kUnlimited;
  const Rate capacity = std::max(plan_.allowance, std::min(plan_.output_each, plan_.intake_least));
  return std::max(plan_.checks_least, kLeastBelieved.checks_at(plan_.intake_least)) *
         (plan_.allowance / capacity);
}

Admission Gate::admission(std::size_t waiting_bytes, Instant now) {
  const Timing& timing = context_.timing;
  const Rate rate = dispatcher_.rate();
  waiting_bytes_ = waiting_bytes;
  asked_ = now;
  // The time for which a block is put off is made up for, so that the rate stays the same.
  const Duration hold = dispatcher_.routes().hold();
  pacer_.set_rate(rate, timing.admission_credit() + (waiting_bytes > 0 ? hold : 0s), now);
  batch_pacer_.set_rate(batches_allowed(), timing.admission_credit(), now);

  const double block_bytes = block_bytes_for(rate);
  const bool backed_up = static_cast<double>(dispatcher_.bytes_waiting()) >
                             block_bytes + rate.bytes_in(timing.dispatch_backlog()) ||
                         dispatcher_.memory() > context_.memory_for_sending();
  if (!plan_.contended) first_turn_ = kLongAgo;
  return {.opens_at = backed_up ? kNever
                                : std::max({pacer_.clear_at(-rate.bytes_in(hold)), batch_pacer_.clear_at(),
                                            first_turn_}),
          .block_bytes = static_cast<std::size_t>(block_bytes),
          .linger = plan_.contended ? timing.linger() : 0s,
          // A surge is held back for less time than a batch may wait.
          .rate = std::min(dispatcher_.routes().rate(), plan_.allowance)};
}

Rate Gate::demand(Instant now) const {
  // Whoever has stopped asking has nothing waiting.
  const std::size_t waiting = now - asked_ < context_.timing.heartbeat ? waiting_bytes_ : 0;
  // A block that is being gathered is no backlog. Relays would keep room for it that nobody fills.
  const Rate offered = offered_.rate(now);
  const double backlog = static_cast<double>(waiting) - dispatcher_.block_bytes_usual() -
                         offered.bytes_in(context_.timing.linger());
  Rate wanted = offered + Rate::of(std::max(backlog, 0.0), kBacklogClearing);
  if (plan_.squeezed_to)
    wanted = std::min(wanted, std::max(*plan_.squeezed_to, offered_usually_.rate(now) * kSqueezed));
  return std::min(wanted, context_.settings.stream_rate_max);
}

}  // namespace tallyrun::multicast
