// Switches and probes for journal/a-late-member.md.
#pragma once

#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <string>

#include "base/ids.h"
#include "base/time.h"

#define TRIAL(name, usual) \
  ([] { static const double value = std::getenv(name) ? std::atof(std::getenv(name)) : (usual); return value; }())

namespace tallyrun {
inline thread_local Duration probe_epoch{};
inline void probe(char kind, MemberId self, MemberId origin, std::uint64_t begin, std::uint64_t end, std::size_t peer,
                  long extra, Instant now) {
  static const char* folder = std::getenv("PROBES");
  if (folder == nullptr || index_of(origin) % 3 != 0) return;
  static FILE* file = std::fopen((std::string{folder} + "/" + std::to_string(getpid())).c_str(), "w");
  std::fprintf(file, "%c %zu %zu %lu %lu %zu %ld %ld\n", kind, index_of(self), index_of(origin), begin, end, peer, extra,
               (now.time_since_epoch() - probe_epoch) / 1us);
}
}  // namespace tallyrun
