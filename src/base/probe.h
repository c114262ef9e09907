// Counts things by name, and logs the sums every five seconds to $X_PROBE/PID.
#pragma once

#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <string>

namespace tallyrun::probe {

inline double setting(const char* name, double otherwise) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::atof(text) : otherwise;
}

inline const char* const folder = std::getenv("X_PROBE");

inline void count(const std::string& name, double amount = 1) {
  if (folder == nullptr) return;
  static std::map<std::string, double> sums;
  static std::FILE* file = std::fopen((folder + ("/" + std::to_string(getpid()))).c_str(), "w");
  static long period = 0;
  const long now = std::chrono::steady_clock::now().time_since_epoch() / std::chrono::seconds{5};
  if (period != now) {
    for (const auto& [key, sum] : sums) std::fprintf(file, "%ld %s %f\n", period, key.c_str(), sum);
    std::fflush(file);
    sums.clear();
    period = now;
  }
  sums[name] += amount;
}

}  // namespace tallyrun::probe
