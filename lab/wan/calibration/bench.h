#pragma once

#include <gtest/gtest.h>

#include <fstream>
#include <regex>
#include <sstream>

#include "base/check.h"
#include "fmt/format.h"
#include "lab/wan/emulator.h"
#include "lab/wan/privileges.h"

namespace tallyrun::lab::wan {

inline const absl::Status kPrivileges = gain_network_privileges();

inline Topology uniform(std::size_t sites, double uplink_mbit, double downlink_mbit, Duration round_trip) {
  return {.sites = std::vector<Access>(sites, {Rate::megabits(uplink_mbit), Rate::megabits(downlink_mbit)}),
          .one_way_delay = [=](auto, auto) { return round_trip / 2; }};
}

inline std::unique_ptr<Emulator> start(const Topology& topology) {
  auto emulator = kPrivileges.ok() ? Emulator::start(topology) : kPrivileges;
  EXPECT_TRUE(emulator.ok()) << emulator.status();
  TALLYRUN_CHECK(emulator.ok());
  return *std::move(emulator);
}

// Runs a shell command in a site, and returns what it printed.
inline std::string output_of(const Site& site, const std::string& command) {
  const std::filesystem::path path = fmt::format("{}calibration-{}", testing::TempDir(), ::gettid());
  const int exit_code = site.spawn({.arguments = {"sh", "-c", command}, .output = path})->wait();
  std::ostringstream text;
  text << std::ifstream{path}.rdbuf();
  std::filesystem::remove(path);
  EXPECT_EQ(exit_code, 0) << command << "\n" << text.str();
  return text.str();
}

// In milliseconds.
struct RoundTrips {
  double least, mean, most;
};

inline RoundTrips ping(const Site& from, std::size_t to, int count) {
  const std::string text = output_of(from, fmt::format("ping -q -i 0.01 -c {} {}", count, address_of(to)));
  std::smatch figures;
  TALLYRUN_CHECK(std::regex_search(text, figures, std::regex{"= ([0-9.]+)/([0-9.]+)/([0-9.]+)"}));
  const RoundTrips times{std::stod(figures[1]), std::stod(figures[2]), std::stod(figures[3])};
  fmt::print("ping: least {} ms, mean {} ms, most {} ms\n", times.least, times.mean, times.most);
  return times;
}

}  // namespace tallyrun::lab::wan
