// Assertions on our own invariants, on in every build. Never use them on what a peer sent.
#pragma once

namespace tallyrun {

[[noreturn]] void invariant_broken(const char* condition, const char* file, int line);

}  // namespace tallyrun

#define TALLYRUN_CHECK(condition) \
  ((condition) ? void() : ::tallyrun::invariant_broken(#condition, __FILE__, __LINE__))
