// numbers = (producer forgotten_below run_count (gap length)*)*, all varints. A run begins `gap` after the
// last number of the run before, or after forgotten_below, and its last number is `length` after its first.
#include "ledger/saved_numbers.h"

namespace tallyrun::ledger {
namespace {

// The first run that does not end before `sequence`.
auto run_reaching(auto& runs, std::uint64_t sequence) {
  return std::partition_point(runs.begin(), runs.end(), [&](const auto& run) { return run.last < sequence; });
}

// Each refusal leaves a gap, so a busy origin begins a run with most batches. The others stay encoded.
void begin_run(auto& producer, std::uint64_t sequence) {
  std::array<std::uint8_t, SavedNumbers::kProducerBytesMax> bytes;
  std::uint8_t* end = bytes.data();
  Reader kept{producer.lower};
  if (producer.lower_count + 1U == SavedNumbers::kRunsMax) {
    const std::uint64_t gap = kept.varint(), length = kept.varint();
    producer.forgotten_below += gap + length + 1;
    end = write_varint(kept.varint() - 1, end);
  } else {
    ++producer.lower_count;
  }
  end = std::ranges::copy(kept.bytes(kept.left()), end).out;
  const auto [first, last] = std::exchange(producer.highest, {sequence, sequence});
  end = write_varint(last - first, write_varint(first - std::exchange(producer.lower_end, last), end));
  producer.lower.assign(bytes.data(), end);
}

}  // namespace

bool SavedNumbers::Runs::add(std::uint64_t sequence) {
  if (find(sequence) != Known::kNeverSaved) return false;
  Run* const run = list.insert(run_reaching(list, sequence), Run{sequence, sequence});
  if (const Run* const next = run + 1; next != list.end() && next->first - 1 == sequence) {
    run->last = next->last;
    list.erase(next);
  }
  if (run != list.begin() && (run - 1)->last + 1 == sequence) {
    (run - 1)->last = run->last;
    list.erase(run);
  }
  keep(kRunsMax);
  return true;
}

void SavedNumbers::Runs::keep(std::size_t count) {
  if (list.size() <= count) return;
  const Run* const first_kept = list.end() - count;
  forgotten_below = (first_kept - 1)->last + 1;
  list.erase(list.begin(), first_kept);
}

Known SavedNumbers::Runs::find(std::uint64_t sequence) const {
  if (sequence < forgotten_below) return Known::kForgotten;
  const Run* const run = run_reaching(list, sequence);
  return run != list.end() && run->first <= sequence ? Known::kSaved : Known::kNeverSaved;
}

void SavedNumbers::Runs::read(Reader& reader, std::size_t count) {
  std::uint64_t before = forgotten_below;
  list.resize(count);
  for (Run& run : list) {
    run.first = before + reader.varint(UINT64_MAX - before);
    before = run.last = run.first + reader.varint(UINT64_MAX - run.first);
  }
}

void SavedNumbers::Producer::pack(const Runs& runs) {
  std::array<std::uint8_t, kProducerBytesMax> bytes;
  std::uint8_t* end = bytes.data();
  lower_end = forgotten_below = runs.forgotten_below;
  lower_count = runs.list.size() - 1;
  for (const Run& run : std::span{runs.list}.first(lower_count)) {
    end = write_varint(run.last - run.first, write_varint(run.first - lower_end, end));
    lower_end = run.last;
  }
  lower.assign(bytes.data(), end);
  highest = runs.list.back();
}

SavedNumbers::Runs SavedNumbers::Producer::unpack() const {
  Runs runs{forgotten_below};
  Reader reader{lower};
  runs.read(reader, lower_count);
  runs.list.push_back(highest);
  return runs;
}

bool SavedNumbers::add(Number number) {
  const std::uint64_t sequence = number.second;
  const auto [entry, is_new] = producers_.try_emplace(number.first);
  Producer& producer = entry->second;
  if (is_new) {
    producer.highest = {sequence, sequence};
  } else if (sequence > 0 && sequence - 1 == producer.highest.last) {
    producer.highest.last = sequence;
  } else if (sequence > producer.highest.last) {
    gaps_ -= producer.lower_count;
    begin_run(producer, sequence);
    gaps_ += producer.lower_count;
  } else {
    Runs runs = producer.unpack();
    if (!runs.add(sequence)) return false;
    repack(producer, runs);
  }
  producer.digest.reset();
  return true;
}

void SavedNumbers::repack(Producer& producer, const Runs& runs) {
  gaps_ -= producer.lower_count;
  producer.pack(runs);
  producer.digest.reset();
  gaps_ += producer.lower_count;
}

std::uint8_t SavedNumbers::runs_to_keep(std::uint64_t gaps_max) const {
  if (gaps_ <= gaps_max) return 0;
  std::array<std::size_t, kRunsMax + 1> having{};  // by their count of runs
  for (const auto& [id, producer] : producers_) ++having.at(producer.lower_count + 1);
  std::size_t count = kRunsMax;
  for (std::uint64_t left = gaps_, cut = 0; left > gaps_max; --count) {
    cut += having.at(count);
    left -= cut;
  }
  return count;
}

void SavedNumbers::keep_runs(std::uint8_t count) {
  if (count == 0) return;
  for (auto& [id, producer] : producers_) {
    if (producer.lower_count < count) continue;
    Runs runs = producer.unpack();
    runs.keep(count);
    repack(producer, runs);
    producer.lower.shrink_to_fit();
  }
}

// What precedes a producer's runs takes less than one of them.
std::size_t SavedNumbers::bytes_max(std::size_t producers, std::uint64_t gaps_max) {
  constexpr std::size_t kRunBytesMax = kProducerBytesMax / (kRunsMax + 1);
  return kRunBytesMax * (2 * producers + std::min<std::uint64_t>(gaps_max, producers * (kRunsMax - 1)));
}

Known SavedNumbers::find(Number number) const {
  const auto found = producers_.find(number.first);
  if (found == producers_.end() || number.second > found->second.highest.last) return Known::kNeverSaved;
  return found->second.unpack().find(number.second);
}

std::optional<std::uint64_t> SavedNumbers::highest(ProducerId producer) const {
  const auto found = producers_.find(producer);
  if (found == producers_.end()) return std::nullopt;
  return found->second.highest.last;
}

void SavedNumbers::Producer::write(Writer& writer, ProducerId id) const {
  writer.varints({static_cast<std::uint32_t>(id), forgotten_below, lower_count + 1U});
  writer.bytes(lower);
  writer.varints({highest.first - lower_end, highest.last - highest.first});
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
    Runs runs{reader.varint()};
    runs.read(reader, reader.varint(kRunsMax));
    if (runs.list.empty()) return std::nullopt;
    numbers.repack(producer, runs);
  }
  if (!reader.done()) return std::nullopt;
  return numbers;
}

}  // namespace tallyrun::ledger
