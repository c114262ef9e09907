#pragma once

#include <optional>
#include <string>

#include "lab/powerloss/record.h"
#include "lab/wan/descriptor.h"

namespace tallyrun::lab::powerloss {

struct JournalEntry {
  Record record;
  std::string path;
  std::string data;
};

// The reading end of a journal. It lives in memory, so it costs the disk nothing and goes away with us.
class Journal {
 public:
  Journal();

  // For a child of ours to open.
  std::string path() const;
  // Nothing until a whole entry has been written.
  std::optional<JournalEntry> next();
  void free_what_was_read();
  // Drops the torn entry that a killed node may have left.
  void drop_the_rest();

 private:
  bool read(void* to, std::size_t size, Offset offset) const;

  wan::Descriptor file_;
  Offset read_up_to_ = 0;
};

}  // namespace tallyrun::lab::powerloss
