#include "sim/fault/adversary/forger.h"

#include "ledger/boundary.h"
#include "ledger/gap_budget.h"
#include "ledger/governance.h"
#include "ledger/roster_chain.h"
#include "ledger/roster_codec.h"
#include "sim/fault/adversary/second_signature.h"
#include "sim/fault/world.h"

namespace tallyrun::sim::fault {

Forger::Forger(World& world, Mutator& mutator) : world_{world}, mutator_{mutator}, dice_{world.dice.split()} {
  mutator.after_changing<ledger::Seal>([this](ledger::Seal& seal) { sign(seal); });
}

void Forger::split(MemberId origin, Manner manner) {
  Split split{world_.chronicle.stream(origin).chain.size() + 1};
  if (manner == Manner::kRevokedProducer) {
    // A voter may get the true blocks, and so seem to vouch for the forged ones.
    split.sides = dice_.between(1, 2);
    split.true_side = 1;
    split.frozen_roster = world_.registry.roster()->version;
  } else if (manner != Manner::kPayloads) {
    split.sides = dice_.between(1, 3);
    split.true_side = split.sides == 1 ? 1 : dice_.below(split.sides + 1);
  }
  if (manner == Manner::kAnyField) split.breadth = dice_.sometimes(0.7, 0.02, 0.3);
  if (manner == Manner::kSignatures) {
    split.differs_only_in_signatures = dice_.chance(0.5);
    split.unsigned_share = split.differs_only_in_signatures ? 0 : dice_.spread(0.2, 0.7);
    if (split.differs_only_in_signatures) split.end = split.height + 1;
  }
  splits_.try_emplace(origin, split);
}

void Forger::rewrite_under_retired_keys() {
  for (const MemberId origin : world_.members()) {
    const ledger::SigningKey* key = stolen_key_of(origin);
    if (key == nullptr) continue;
    const std::uint64_t height = dice_.between(1, world_.chronicle.stream(origin).chain.size() + 1);
    splits_.try_emplace(origin, Split{.height = height, .retired_key = *key});
  }
}

std::size_t Forger::side_of(MemberId origin, MemberId victim) const {
  if (is_rewritten(origin)) return 1;
  const auto split = splits_.find(origin);
  return split == splits_.end() ? 0 : index_of(victim) % split->second.sides;
}

void Forger::substitute(MemberId origin, MemberId victim, Offset offset, MutableByteView bytes) {
  for (const Entry* entry : world_.chronicle.stream(origin).chain) {
    const Version& version = version_of(*entry, side_of(origin, victim));
    const Offset begin = version.tip.offset - version.block.bytes.size();
    const Range common = Range{begin, version.tip.offset}.within({offset, offset + bytes.size()});
    if (common.empty()) continue;
    std::memcpy(&bytes[common.begin - offset], version.block.bytes.data() + (common.begin - begin),
                common.size());
  }
}

const Forger::Version& Forger::version_of(const Entry& entry, std::size_t side) {
  if (const auto known = versions_.find({&entry, side}); known != versions_.end()) return known->second;
  Version version{entry.block, entry.tip, entry.parent ? &version_of(*entry.parent, side) : nullptr};
  if (version.parent)
    version.numbers = version.parent->numbers, version.last_read = version.parent->last_read;
  const auto split = splits_.find(entry.origin());
  if (split != splits_.end() && entry.height() >= split->second.height &&
      entry.height() < split->second.end && side != split->second.true_side) {
    const ledger::Tip before = version.parent ? version.parent->tip : ledger::Tip{};
    version.block = split->second.differs_only_in_signatures
                        ? sign_anew(entry.block, true)
                        : forge_block(entry, before, version.numbers, version.last_read);
    if (dice_.chance(split->second.unsigned_share)) version.block = sign_anew(version.block, false);
    version.tip = version.block.tip_after(before);
    enter(version.block, entry);
  }
  for (const ledger::Batch& batch : version.block.batches) version.numbers.add(ledger::number_of(batch));
  if (!version.block.batches.empty()) version.last_read = version.block.hash;
  version.numbers.keep_runs(version.block.header.runs_kept);
  return versions_[{&entry, side}] = std::move(version);
}

void Forger::enter(const ledger::HashedBlock& forged, const Entry& model) {
  if (world_.chronicle.find_block(forged.bytes.view()) != nullptr) return;
  Entry* twin = forged.header.origin == model.origin() ? world_.chronicle.add(forged) : nullptr;
  if (twin == nullptr) {
    world_.chronicle.stream(model.origin()).has_stray_seal = true;
    return;
  }
  twin->sealed_at = model.sealed_at;
  twin->roster = model.roster;
  if (!is_rewritten(model.origin())) twin->synced_by.insert(model.origin());
  twin->is_signed = forged.signed_by(world_.registry.roster()->keys_of(model.origin()));
  twin->may_be_held = twin->may_be_shown = twin->is_signed;
}

ledger::HashedBlock Forger::sign_anew(const ledger::HashedBlock& block, bool validly) {
  const ledger::SigningKey& key = world_.registry.keys_of(block.header.origin).back();
  ledger::Signature signature = sign_with_fresh_nonce(key, block.seal().digest(block.network), dice_);
  if (!validly) dice_.pick(signature) ^= 1;
  Bytes bytes(block.bytes.view().begin(), block.bytes.view().end());
  std::ranges::copy(signature, bytes.end() - sizeof signature);
  return ledger::hash_block(block.network, *ledger::parse_block(Slice::adopt(std::move(bytes))));
}

// It has the true block's size where that can be, since it travels in that block's chunks.
ledger::HashedBlock Forger::forge_block(const Entry& entry, ledger::Tip before, ledger::SavedNumbers numbers,
                                        const ledger::Digest& last_read) {
  const MemberId origin = entry.origin();
  const double breadth = splits_.at(origin).breadth;
  ledger::Author author{world_.registry.network(), origin, entry.block.header.incarnation};
  std::vector<ledger::Batch> batches = entry.block.batches;
  // A false header usually ends that version of the stream, so it is rarer.
  mutator_.mutate(author, draw_slant(breadth / 4));
  mutator_.mutate(before, draw_slant(breadth / 8));
  mutator_.mutate(batches, draw_slant(breadth));
  const std::optional<std::uint64_t> frozen_roster = splits_.at(origin).frozen_roster;
  for (ledger::Batch& batch : batches) {
    if (frozen_roster) {
      batch.producer = Registry::kSecondProducer;
      batch.producer_sequence = numbers.highest(batch.producer).value_or(0) + 1;
    }
    numbers.add(ledger::number_of(batch));
  }
  const std::uint8_t runs_kept = batches.empty() ? 0 : numbers.runs_to_keep(gap_budget(*entry.roster));
  numbers.keep_runs(runs_kept);
  ledger::Terms terms{frozen_roster.value_or(entry.block.header.terms.roster_version), numbers.digest()};
  if (batches.empty() && entry.block.header.has_entry)
    terms.numbers = ledger::with_last_read(terms.numbers, last_read);
  mutator_.mutate(terms, draw_slant(breadth / 4));
  terms.roster_version %= kOffsetMax;
  before.height %= kOffsetMax;
  before.next_sequence %= kOffsetMax;

  // A thief of the node has no producer's key.
  const bool signs = breadth == 0 || dice_.chance(0.7);
  std::vector<ledger::HashedBatch> hashed;
  for (ledger::Batch& batch : batches) {
    Bytes payload(batch.payload.view().begin(), batch.payload.view().end());
    if (!payload.empty()) payload.back() ^= dice_.between(1, 255);
    batch.payload = Slice::adopt(std::move(payload));
    hashed.push_back(hash(origin, batch, signs));
  }
  const ledger::SigningKey& key = is_rewritten(origin) ? *splits_.at(origin).retired_key : key_of(origin);
  Bytes said{entry.block.entry.view().begin(), entry.block.entry.view().end()};
  for (std::uint8_t& byte : said) {
    if (dice_.chance(breadth / 2)) byte ^= dice_.size(1, 7);
  }
  ledger::HashedBlock block = ledger::seal_block(author, before, hashed, key, terms, {}, said, runs_kept);
  if (batches.empty() || block.bytes.size() == entry.block.bytes.size()) return block;
  const std::size_t room = entry.block.bytes.size() + batches.back().payload.size();
  batches.back().payload = Slice::adopt(dice_.bytes(room - std::min(room, block.bytes.size())));
  hashed.back() = hash(origin, batches.back(), signs);
  return ledger::seal_block(author, before, hashed, key, terms, {}, said, runs_kept);
}

ledger::HashedBatch Forger::hash(MemberId origin, const ledger::Batch& batch, bool sign) {
  const ledger::NetworkId& network = world_.registry.network();
  sign &= static_cast<std::size_t>(batch.producer) < Registry::kProducersOfMember;
  const ledger::HashedBatch hashed =
      sign ? ledger::sign_batch(network, origin, batch, world_.registry.producer_key(batch.producer))
           : ledger::HashedBatch{batch, ledger::batch_digest(network, origin, batch)};
  world_.chronicle.add(hashed).may_be_saved = true;
  return hashed;
}

const std::optional<ledger::Checkpoint>& Forger::checkpoint(MemberId origin, MemberId victim) {
  const Moment now = world_.timeline.now();
  Offer& offer = offers_[{origin, victim}];
  if (now < offer.until || index_of(origin) >= world_.machines.size()) return offer.checkpoint;
  offer = {now + dice_.spread(100ms, 15s), forge_checkpoint(origin, victim)};
  // A floor needs many voters' word.
  if (dice_.chance(0.6)) {
    for (const Machine& other : world_.machines) offers_[{origin, other.id()}] = offer;
  }
  return offer.checkpoint;
}

// An honest signer's has a key that was retired, or the forger's.
template <typename Entry>
Bytes Forger::forge_list(MemberId forger, MemberId signer, std::vector<Entry> streams) {
  const ledger::Roster& roster = *world_.registry.enacted();
  if (roster.find(signer) == nullptr) return {};
  const bool is_accomplice = world_.oracle.record(signer).has_lied;
  const ledger::SigningKey* stolen = is_accomplice ? nullptr : stolen_key_of(signer);
  const std::uint64_t keys_retired = roster.find(signer)->retired_keys.size();
  ledger::SignedList<Entry> list{
      signer,
      roster.version,
      {keys_retired - (stolen != nullptr && keys_retired > 0 && dice_.chance(0.5) ? 1 : 0),
       world_.machine(signer).is_up() ? world_.machine(signer).status().custody.incarnation : 0,
       dice_.size(1, 1000)},
      std::move(streams)};
  const ledger::Digest digest = list.digest(roster.network);
  list.signature = stolen != nullptr ? stolen->sign(digest) : sign(is_accomplice ? signer : forger, digest);
  return encode(list);
}

Bytes Forger::watermarks(MemberId forger, MemberId signer, MemberId victim) {
  std::vector<ledger::Watermark> streams;
  for (const Machine& origin : world_.machines) {
    const ledger::Tip tip = checkpoint(origin.id(), victim).value_or(ledger::Checkpoint{}).tip;
    streams.push_back({tip.height, tip.mark, tip.next_sequence});
  }
  return forge_list(forger, signer, std::move(streams));
}

Bytes Forger::floors(MemberId forger, MemberId signer, MemberId victim) {
  std::vector<ledger::VoterFloor> streams;
  for (const Machine& origin : world_.machines) {
    const ledger::Tip tip = checkpoint(origin.id(), victim).value_or(ledger::Checkpoint{}).tip;
    streams.push_back({tip,
                       tip.height,
                       dice_.chance(0.5) ? tip.next_sequence : 1,
                       {victim},
                       tip,
                       static_cast<ledger::Incarnation>(dice_.below(4))});
  }
  return forge_list(forger, signer, std::move(streams));
}

std::optional<ledger::Checkpoint> Forger::forge_checkpoint(MemberId origin, MemberId victim) {
  const std::vector<Entry*>& chain = world_.chronicle.stream(origin).chain;
  if (chain.empty()) return std::nullopt;
  const Entry& entry = *chain[chain.size() - dice_.size(1, chain.size())];
  const Version& last =
      version_of(entry, side_of(origin, dice_.chance(0.5) ? victim : dice_.pick(world_.machines).id()));
  ledger::Checkpoint checkpoint{
      .origin = origin, .tip = last.tip, .producers = last.numbers.encode(), .seal = last.block.seal()};
  if (last.block.batches.empty() && last.block.header.has_entry) checkpoint.last_read = last.last_read;
  mutator_.mutate(checkpoint, draw_slant(dice_.sometimes(0.4, 0.05, 0.3)));
  return checkpoint;
}

const Bytes& Forger::rosters(MemberId forger, bool anew) {
  Bytes& chain = rosters_[forger];
  if (!anew) return chain;
  if (dice_.chance(0.8)) return chain = encode_step(forge_successor(forger));
  if (!bombs_.contains(forger)) bombs_[forger] = forge_bomb(forger);
  return chain = bombs_[forger];
}

// A chain that is sound in itself, under a first roster of the forger's own making. Each step takes a few
// bytes, and stands for a roster of many producers.
Bytes Forger::forge_bomb(MemberId forger) {
  constexpr std::uint32_t kProducers = 600, kSteps = 150;
  const ledger::SigningKey& key = key_of(forger);
  ledger::Roster roster = *world_.registry.roster()->chain().front();
  roster.signatures.clear();
  roster.governance = ledger::with_default_quorums({{"forger", key.public_key()}});
  auto& producers = roster.members.front().producers;
  for (std::uint32_t id = producers.size(); id < kProducers; ++id) {
    producers.push_back({.id = ledger::ProducerId{id},
                         .name = fmt::format("p{}", id),
                         .key = {Reader{dice_.bytes(32)}.array<32>()}});
  }
  Bytes chain;
  for (std::uint32_t step = 0; step < kSteps; ++step) {
    roster.sign(key);
    Writer{chain}.bytes(encode_step(roster));
    roster = ledger::child_of(std::make_shared<const ledger::Roster>(std::move(roster)));
  }
  return chain;
}

ledger::Roster Forger::forge_successor(MemberId forger) {
  ledger::Roster roster = ledger::child_of(world_.registry.roster());
  // It may try to make itself a governor.
  if (dice_.chance(0.3)) dice_.pick(roster.governance.governors).key = key_of(forger).public_key();
  mutator_.mutate(roster, draw_slant(dice_.sometimes(0.8, 0.01, 0.1)));
  if (dice_.chance(0.7)) roster.sign(key_of(forger));
  return roster;
}

void Forger::sign(ledger::Seal& seal) {
  if (!world_.saboteur.is_hostile(seal.origin) || !world_.oracle.record(seal.origin).has_lied) return;
  world_.chronicle.stream(seal.origin).has_stray_seal = true;
  seal.signature = key_of(seal.origin).sign(seal.digest(world_.registry.network()));
}

// A thief gets a retired key once every member knows its boundary.
const ledger::SigningKey* Forger::stolen_key_of(MemberId member) {
  const auto is_current = [&](MemberId other) {
    const ledger::Roster& held = *world_.machine(other).roster();
    return held.version == world_.registry.roster()->version &&
           !ledger::Withdrawals::of(held, member).frozen_by;
  };
  return std::ranges::all_of(world_.members(), is_current) ? world_.registry.retired_key_of(member) : nullptr;
}

// Any that it has had.
const ledger::SigningKey& Forger::key_of(MemberId member) {
  return dice_.pick(world_.registry.keys_of(member));
}

}  // namespace tallyrun::sim::fault
