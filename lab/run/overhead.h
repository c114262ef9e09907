// What the lab itself cost in the scored period, and whether the machine had anything left.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>

#include "scenario/scenario.h"

namespace tallyrun::lab {

class Overhead {
 public:
  // About once a second, until after the load has ended.
  void note(const scenario::Scenario& scenario, Duration now);
  // NaN until the load has ended.
  double idle_cores() const;
  nlohmann::json to_json() const;

 private:
  struct Reading {
    Duration at;
    double idle_seconds;
    std::map<std::string, double> cpu_seconds;
  };
  std::optional<Reading> first_, last_;
};

}  // namespace tallyrun::lab
