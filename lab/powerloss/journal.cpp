#include "lab/powerloss/journal.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "base/check.h"
#include "fmt/format.h"

namespace tallyrun::lab::powerloss {

Journal::Journal() : file_{::memfd_create("disk-journal", MFD_CLOEXEC)} { TALLYRUN_CHECK(file_.valid()); }

std::string Journal::path() const { return fmt::format("/proc/{}/fd/{}", ::getpid(), file_.get()); }

std::optional<JournalEntry> Journal::next() {
  JournalEntry entry;
  if (!read(&entry.record, sizeof entry.record, read_up_to_)) return std::nullopt;
  entry.path.resize(entry.record.path_size);
  entry.data.resize(entry.record.data_size);
  const Offset path_at = read_up_to_ + sizeof entry.record;
  const Offset data_at = path_at + entry.path.size();
  if (!read(entry.path.data(), entry.path.size(), path_at)) return std::nullopt;
  if (!read(entry.data.data(), entry.data.size(), data_at)) return std::nullopt;
  read_up_to_ = data_at + entry.data.size();
  return entry;
}

void Journal::free_what_was_read() {
  ::fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, read_up_to_);
}

void Journal::drop_the_rest() { TALLYRUN_CHECK(::ftruncate(file_.get(), read_up_to_) == 0); }

bool Journal::read(void* to, std::size_t size, Offset offset) const {
  return size == 0 || ::pread(file_.get(), to, size, offset) == static_cast<ssize_t>(size);
}

}  // namespace tallyrun::lab::powerloss
