// numbers = (producer forgotten_below run_count (gap length)*)*, all varints. A run begins `gap` after the
// last number of the run before, or after forgotten_below, and its last number is `length` after its first.
#include "ledger/saved_numbers.h"

namespace tallyrun::ledger {
namespace {

// The first run that does not end before `sequence`.
auto run_reaching(auto& runs, std::uint64_t sequence) {
  return std::partition_point(runs.begin(), runs.end(), [&](const auto& run) { return run.last < sequence; });
}

}  // namespace

bool SavedNumbers::add(Number number) {
  const std::uint64_t sequence = number.second;
  auto& [forgotten_below, runs, digest] = producers_[number.first];
  auto run = run_reaching(runs, sequence);
  if (sequence < forgotten_below || (run != runs.end() && run->first <= sequence)) return false;

  digest.reset();
  run = runs.insert(run, {sequence, sequence});
  if (const auto next = run + 1; next != runs.end() && next->first - 1 == sequence) {
    run->last = next->last;
    runs.erase(next);
  }
  if (run != runs.begin() && (run - 1)->last + 1 == sequence) {
    (run - 1)->last = run->last;
    runs.erase(run);
  }
  if (runs.size() > kRunsMax) {
    forgotten_below = runs.front().last + 1;
    runs.erase(runs.begin());
  }
  return true;
}

Known SavedNumbers::find(Number number) const {
  const auto producer = producers_.find(number.first);
  if (producer == producers_.end()) return Known::kNeverSaved;
  const auto& [forgotten_below, runs, digest] = producer->second;
  if (number.second < forgotten_below) return Known::kForgotten;
  const auto run = run_reaching(runs, number.second);
  return run != runs.end() && run->first <= number.second ? Known::kSaved : Known::kNeverSaved;
}

std::optional<std::uint64_t> SavedNumbers::highest(ProducerId producer) const {
  const auto found = producers_.find(producer);
  if (found == producers_.end()) return std::nullopt;
  return found->second.runs.back().last;
}

void SavedNumbers::Producer::write(Writer& writer, ProducerId id) const {
  writer.varint(static_cast<std::uint32_t>(id));
  writer.varint(forgotten_below);
  writer.varint(runs.size());
  std::uint64_t before = forgotten_below;
  for (const Run& run : runs) {
    writer.varint(run.first - before);
    writer.varint(run.last - run.first);
    before = run.last;
  }
}

Bytes SavedNumbers::encode() const {
  Bytes bytes;
  Writer writer{bytes};
  for (const auto& [id, producer] : producers_) producer.write(writer, id);
  return bytes;
}

Digest SavedNumbers::digest() const {
  Hasher hasher;
  for (const auto& [id, producer] : producers_) {
    if (!producer.digest) {
      Bytes bytes;
      Writer writer{bytes};
      producer.write(writer, id);
      producer.digest = sha256(bytes);
    }
    hasher.bytes(*producer.digest);
  }
  return hasher.finish();
}

ByteView SavedNumbers::skip_producer(Reader& reader) {
  Reader ahead = reader;
  ahead.varint();  // its id
  ahead.varint();  // what is forgotten
  for (std::uint64_t left = 2 * ahead.varint(kRunsMax); left > 0; --left) ahead.varint();
  if (!ahead.ok()) reader.fail();
  return reader.bytes(reader.left() - ahead.left());
}

std::optional<SavedNumbers> SavedNumbers::parse(ByteView bytes) {
  SavedNumbers numbers;
  Reader reader{bytes};
  while (reader.left() > 0) {
    Producer& producer = numbers.producers_[static_cast<ProducerId>(reader.varint(UINT32_MAX))];
    std::uint64_t before = producer.forgotten_below = reader.varint();
    producer.runs.resize(reader.varint(kRunsMax));
    if (producer.runs.empty()) reader.fail();
    for (Run& run : producer.runs) {
      run.first = before + reader.varint(UINT64_MAX - before);
      before = run.last = run.first + reader.varint(UINT64_MAX - run.first);
    }
  }
  if (!reader.done()) return std::nullopt;
  return numbers;
}

}  // namespace tallyrun::ledger
