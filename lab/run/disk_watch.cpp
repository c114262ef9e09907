#include "lab/run/disk_watch.h"

#include <fcntl.h>

#include "lab/wan/descriptor.h"

namespace tallyrun::lab {

void DiskWatch::expect(Serial serial, ByteView signature) {
  const std::lock_guard lock{mutex_};
  expected_.emplace_back(Reader{signature.subspan(signature.size() / 2)}.fixed<Word>(), serial);
}

void DiskWatch::take_expected(Instant now) {
  // Refused batches are never found. No batch waits this long, and a retry is expected anew.
  constexpr Duration kSearchTime = 10min;
  if (now - pruned_ > 10s) {
    pruned_ = now;
    absl::erase_if(sought_, [&](const auto& entry) { return now - entry.second.since > kSearchTime; });
    maybe_sought_.assign(kSlots, false);
    for (const auto& entry : sought_) maybe_sought_[slot_of(entry.first)] = true;
  }
  std::vector<std::pair<Word, Serial>> expected;
  {
    const std::lock_guard lock{mutex_};
    expected.swap(expected_);
  }
  for (const auto& [word, serial] : expected) {
    sought_[word] = {serial, now};
    maybe_sought_[slot_of(word)] = true;
  }
}

void DiskWatch::search(const powerloss::DurableWrite& write) {
  take_expected(write.at);
  // The word may have begun in the write before.
  const Offset begin = write.bytes.begin - std::min<Offset>(write.bytes.begin, sizeof(Word) - 1);
  Bytes bytes(write.bytes.end - begin);
  const wan::Descriptor file{::open(write.contents.c_str(), O_RDONLY | O_CLOEXEC)};
  const ssize_t size = ::pread(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(begin));
  for (ssize_t at = 0; at + ssize_t{sizeof(Word)} <= size; ++at) {
    Word word = 0;
    std::memcpy(&word, &bytes[at], sizeof word);
    if (!maybe_sought_[slot_of(word)]) continue;
    if (const auto found = sought_.extract(word)) finds_.push_back({found.mapped().serial, write.at});
  }
}

}  // namespace tallyrun::lab
