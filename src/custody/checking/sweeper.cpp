#include "custody/checking/sweeper.h"

#include "base/try.h"
#include "custody/talking/compare.h"

namespace tallyrun::custody {
namespace {

constexpr std::size_t kStepBytes = 4 << 20;

struct Step {
  ledger::Tip sound;
  bool is_next_refused = false;
};

bool is_refused(const ledger::Withdrawals& withdrawn, const ledger::HashedBlock& block) {
  std::optional<ledger::PublicKey> signer;
  for (const auto& [key, boundary] : withdrawn.keys) {
    if (block.signed_by({&key, 1})) signer = key;
  }
  const ledger::Boundary* boundary = withdrawn.boundary_for(block, signer);
  return boundary != nullptr && !boundary->admits(block.header);
}

// The voters who set a boundary had swept all that leads there.
ledger::Tip last_sound(store::Archive& archive, MemberId origin, const ledger::Withdrawals& withdrawn,
                       std::vector<ledger::Tip> known) {
  for (const auto& [producer, boundary] : withdrawn.producers) known.push_back(boundary.tip);
  for (const auto& [key, boundary] : withdrawn.keys) known.push_back(boundary.tip);
  if (withdrawn.removal) known.push_back(withdrawn.removal->tip);
  ledger::Tip last = archive.extent(origin).whole_from();
  for (const ledger::Tip& tip : known) {
    if (tip.height > last.height && compare(archive, origin, Landmark::at(tip)) == Comparison::kAgrees)
      last = tip;
  }
  return last;
}

Step sweep(store::Archive& archive, const ledger::NetworkId& network, MemberId origin,
           const ledger::Withdrawals& withdrawn, ledger::Tip tip) {
  const auto has_ended = [&] { return withdrawn.removal && tip.height >= withdrawn.removal->tip.height; };
  if (has_ended()) return {tip, true};
  for (store::StoredBlock& stored :
       archive.read_blocks(origin, tip.offset, kStepBytes).value_or(std::vector<store::StoredBlock>{})) {
    const ledger::HashedBlock block = ledger::hash_block(network, std::move(stored));
    if (!block.header.follows(tip)) break;
    if (has_ended() || is_refused(withdrawn, block)) return {tip, true};
    tip = block.tip_after(tip);
  }
  return {tip};
}

// An earlier release's roster names a key's last block, and no voter takes a later one. They could set no
// boundary while the origin named more.
ledger::Withdrawals withdrawals_to_sweep(const Context& context, const ledger::Member& member) {
  ledger::Withdrawals withdrawn = context.withdrawals.of(member.id);
  for (const auto& [key, last] : member.retired_keys) {
    if (member.id == context.self && last != ledger::Tip{} &&
        std::ranges::count(keys_at(*context.roster, member.id, last.height + 1), key) == 0)
      withdrawn.keys.emplace(key, ledger::Boundary{member.id, UINT64_MAX, last});
  }
  return withdrawn;
}

}  // namespace

void Sweeper::follow_roster() {
  for (const ledger::Member* member : context_.roster->everybody()) {
    const ledger::Withdrawals withdrawn = withdrawals_to_sweep(context_, *member);
    if (known_.of(member->id) == withdrawn) continue;
    known_[member->id] = withdrawn;
    sweeps_.erase(member->id);
    // A removed member keeps its log, so that its operator can see what was not delivered.
    if ((withdrawn.removal || !withdrawn.keys.empty() || !withdrawn.producers.empty()) &&
        (member->id != context_.self || context_.roster->find(member->id) != nullptr))
      sweeps_[member->id];
    hold(member->id);
    go_on(member->id);
  }
}

void Sweeper::tick() {
  for (auto next = sweeps_.begin(); next != sweeps_.end();) go_on(next++->first);
}

void Sweeper::hold(MemberId origin) {
  const bool is_held = context_.withdrawals.of(origin).frozen_by || !is_swept(origin);
  commits_.voting().set_frozen(origin, is_held);
  if (!is_swept(origin)) withhold(origin);
  if (!is_held) feed_.set(origin, &Feed::Stream::withheld_from, std::nullopt);
}

void Sweeper::withhold(MemberId origin, ledger::Sequence first) {
  const ledger::Sequence from =
      feed_.stream(origin).withheld_from.value_or(context_.archive.extent(origin).end.next_sequence);
  feed_.set(origin, &Feed::Stream::withheld_from, std::min(from, first));
}

void Sweeper::go_on(MemberId origin) {
  if (is_swept(origin) || reading_.contains(origin)) return;
  Sweep& sweep = sweeps_.at(origin);
  // What it drafted under an earlier roster may still be on its way to the disk.
  if (origin == context_.self && !saver_.idle() && !is_under(saver_.seal(), *context_.roster)) return;
  const quorum::Height last =
      std::max(context_.archive.extent(origin).end.height, replicator_.taken(origin).height);
  sweep.until = std::min(sweep.until.value_or(last), last);
  if (std::max(sweep.sound.height, commits_.voting().committed(origin).height) < *sweep.until)
    return read_on(origin, sweep.sound);
  sweeps_.erase(origin);
  hold(origin);
}

void Sweeper::read_on(MemberId origin, const ledger::Tip& from) {
  reading_.insert(origin);
  context_.run(
      context_.reads_of(origin),
      [&context = context_, origin, withdrawn = known_.of(origin), from,
       committed = commits_.voting().committed(origin)] {
        const ledger::Tip sound = last_sound(context.archive, origin, withdrawn, {from});
        return sweep(context.archive, context.network, origin, withdrawn,
                     sound.height > committed.height ? sound : committed);
      },
      [this, origin, withdrawn = known_.of(origin), from](const Step& step, Instant now) {
        reading_.erase(origin);
        if (withdrawn != known_.of(origin)) return go_on(origin);
        sweeps_.at(origin).sound = step.sound;
        if (step.is_next_refused) branches_.drop_after(origin, step.sound, now);
        if (step.sound.height > from.height) go_on(origin);
      });
}

}  // namespace tallyrun::custody
