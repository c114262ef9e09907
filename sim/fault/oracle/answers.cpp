#include "ledger/saved_numbers.h"
#include "sim/fault/oracle/boundaries.h"
#include "sim/fault/world.h"

namespace tallyrun::sim::fault {

using custody::Reason;

void Oracle::on_receipt(MemberId origin, Submission& submission, const ledger::Receipt& receipt) {
  submission.may_be_saved = true;
  submission.receipt = receipt;
  Entry* entry = world_.chronicle.stream(origin).block_of(receipt.sequence);
  const bool saved = entry && receipt.digest == submission.hashed.digest &&
                     entry->block.receipt(receipt.sequence - entry->block.header.first_sequence) == receipt;
  if (saved) entry->acknowledged = true;
  world_.trace.expect(saved || record(origin).has_lied, "a receipt is true", "{} has synced no such batch {}",
                      origin, receipt.sequence);
}

void Oracle::on_refusal(MemberId origin, Submission& submission, Reason reason) {
  world_.trace.count(fmt::format("answer: {}", name_of(reason)));
  const ledger::Batch& batch = submission.hashed.batch;
  const Stream& stream = world_.chronicle.stream(origin);
  const Entry* entry = stream.block_of(batch.producer, batch.producer_sequence);
  const bool saved =
      entry && std::count(entry->submissions.begin(), entry->submissions.end(), &submission) > 0;

  bool true_answer = false;
  switch (code_of(reason)) {
    case absl::StatusCode::kUnavailable:
      true_answer = submission.may_be_saved = true;
      break;
    case absl::StatusCode::kResourceExhausted:  // "not saved", which may also mean "lost with the disk"
      true_answer = !saved || !(entry->acknowledged || entry->forwarded) || was_harmed(*entry);
      break;
    case absl::StatusCode::kAlreadyExists:
      true_answer = entry != nullptr;
      break;
    case absl::StatusCode::kOutOfRange:
      // Only the highest runs of a producer's numbers are remembered for ever.
      true_answer = stream.may_have_forgotten_numbers();
      true_answer |= stream.may_fork() && record(origin).harmed_at >= 0s &&
                     world_.machine(origin).status().custody.state == custody::State::kHalted;
      break;
    case absl::StatusCode::kAborted:
      true_answer = entry == nullptr && stream.may_have_forgotten_numbers();
      break;
    case absl::StatusCode::kInvalidArgument:
      true_answer = !saved && (entry || submission.has_rival);
      if (entry != nullptr && reason == Reason::kConflict) world_.rescues.on_conflict(*entry);
      break;
    case absl::StatusCode::kPermissionDenied:
      true_answer = !submission.genuine ||
                    (batch.producer == Registry::kSecondProducer && world_.registry.revocation_of(origin));
      break;
    default:
      true_answer = stream.may_fork() || world_.machine(origin).engine().roster()->find(origin) == nullptr ||
                    (reason == Reason::kLeft && record(origin).was_leaving);
  }
  // A liar's node may have fetched blocks that were forged in its name.
  true_answer |= record(origin).has_lied;
  world_.trace.expect(true_answer, "a refusal is true", "{} says {} of number {}", origin, name_of(reason),
                      batch.producer_sequence);
}

std::vector<MemberId> Oracle::audience_of(const Entry& entry) {
  std::vector<MemberId> audience;
  for (const ledger::Member& member : entry.roster->members) {
    if (world_.registry.is_member(member.id) && record(member.id).left_out_until < entry.sealed_at)
      audience.push_back(member.id);
  }
  return audience;
}

// A liar may claim what it likes.
bool Oracle::has_held(MemberId member, const Entry& entry) {
  return entry.synced_by.contains(member) || !record(member).is_truthful();
}

void Oracle::on_spread(const ledger::Receipt& receipt, custody::Level level) {
  const Stream& stream = world_.chronicle.stream(receipt.origin);
  const Entry* entry = stream.block_of(receipt);
  if (level == custody::Level::kSaved || record(receipt.origin).has_lied) return;
  if (!world_.trace.expect(entry != nullptr, "a receipt is true", "{} confirms a batch {} that it has lost",
                           receipt.origin, receipt.sequence))
    return;
  // It may have taken a roster in this very step.
  on_roster(receipt.origin, world_.machine(receipt.origin).engine().roster());
  const auto held = [&](MemberId member) { return has_held(member, *entry); };
  const std::vector<MemberId> audience = audience_of(*entry);
  const auto holders =
      static_cast<std::size_t>(std::count_if(world_.machines.begin(), world_.machines.end(),
                                             [&](const Machine& machine) { return held(machine.id()); }));
  world_.chronicle.find_block(entry->tip)->held_by_majority_at = world_.timeline.now();
  const bool all = level == custody::Level::kDeliveredToAll;
  world_.trace.count(all ? "answer: delivered to all" : "answer: held by a majority");
  // A member lags by the blocks after the last that it has held.
  const auto holds_or_lags = [&](MemberId member) {
    bool lags = false;
    for (const Entry* it : stream.chain) {
      if (it->height() <= entry->height())
        lags = !has_held(member, *it) && (lags || is_past_longest_lag(*it));
    }
    return held(member) || lags;
  };
  world_.trace.expect(all ? std::ranges::all_of(audience, holds_or_lags) : 2 * holders > audience.size(),
                      "a receipt is true", "{} says that {} synced batch {}, but {} of {} did",
                      receipt.origin, all ? "all" : "most", receipt.sequence, holders, audience.size());
}

void Oracle::on_released(MemberId leaver, const ledger::Tip& end) {
  for (const Entry* entry : world_.chronicle.stream(leaver).chain) {
    world_.trace.expect(!entry->acknowledged || entry->tip.offset <= end.offset || was_harmed(*entry),
                        "a planned removal loses nothing", "block {} of {} lies beyond its end",
                        entry->height(), leaver);
  }
  for (const Machine& origin : world_.machines) {
    const Stream& stream = world_.chronicle.stream(origin.id());
    for (const Entry* entry : stream.chain) {
      if (entry->held_by_majority_at && !entry->trimmed && !stream.may_fork())
        check_survivors(*entry, leaver);
    }
  }
}

// Of a block that a majority held, perhaps with the leaver's copy, unless that has been lost since.
void Oracle::check_survivors(const Entry& entry, MemberId leaver) {
  if (!has_kept(leaver, entry) || entry.stored_at.at(leaver) > entry.held_by_majority_at) return;
  std::size_t stayers = 0, holders = 0;
  for (const ledger::Member& member : world_.registry.roster()->members) {
    stayers += member.leaving ? 0 : 1;
    holders += !member.leaving && has_held(member.id, entry) ? 1 : 0;
  }
  world_.trace.expect(2 * holders > stayers, "a planned removal loses nothing",
                      "{} leaves, and only {} of {} have synced block {} of {}", leaver, holders, stayers,
                      entry.height(), entry.origin());
}

void Oracle::on_high_water(MemberId origin, ledger::ProducerId producer, std::uint64_t high_water) {
  const Stream& stream = world_.chronicle.stream(origin);
  world_.trace.expect(high_water == 0 || stream.block_of(producer, high_water), "retry state is kept",
                      "{} has saved no number {}", origin, high_water);
  for (const Entry* entry : stream.chain) {
    // Until the origin replaces what it has lost with its disk, the chain still has it.
    if (entry->tip.offset > record(origin).extents[origin].synced && was_harmed(*entry)) return;
    for (const ledger::Batch& batch : entry->block.batches) {
      world_.trace.expect(
          !entry->acknowledged || batch.producer != producer || batch.producer_sequence <= high_water,
          "retry state is kept", "{} says {}, but has saved number {}", origin, high_water,
          batch.producer_sequence);
    }
  }
}

void Oracle::on_delivery(MemberId member, const ledger::Position& before, const custody::Run& run) {
  Trace& trace = world_.trace;
  const MemberId origin = run.block->header.origin;
  const Entry* entry = world_.chronicle.find_block(run.block->bytes.view());
  if (!trace.expect(entry && !entry->synced_by.empty(), "only saved batches delivered",
                    "{} delivers a batch {} that {} never synced", member, run.first_sequence, origin)) {
    return;
  }
  trace.expect(entry->synced_by.contains(member), "only synced batches delivered",
               "{} delivers a batch {} that only {} has synced for certain", member, run.first_sequence,
               origin);
  const std::optional<ledger::StreamEnd> end = end_under(*world_.machine(member).engine().roster(), origin);
  trace.expect(!end || run.first_sequence + run.batches.size() <= end->tip.next_sequence,
               "a closed stream ends", "{} delivers block {} of {}", member, entry->height(), origin);
  trace.expect(run.first_sequence == before.next && !run.batches.empty(), "no gap and no duplicate",
               "{} delivers batch {} of {} in place of {}", member, run.first_sequence, origin, before.next);

  const Entry* previous = entry;
  while (previous && previous->block.header.first_sequence >= before.next) previous = previous->parent;
  trace.expect(!before.has_hash() || (previous && previous->tip.hash == before.hash), "one history",
               "{} delivers batch {} of {} after a batch of another history", member, before.next, origin);

  std::size_t index = run.first_sequence - entry->block.header.first_sequence;
  for (const ledger::Batch& batch : run.batches) {
    const bool same = index < entry->block.batches.size() &&
                      batch.signature == entry->block.batches[index].signature &&
                      as_text(batch.payload.view()) == as_text(entry->block.batches[index].payload.view());
    trace.expect(same && run.hash == entry->tip.hash, "no forgery", "{} delivers a wrong batch of {}", member,
                 origin);
    ++index;
  }
}

}  // namespace tallyrun::sim::fault
