// What the lab itself cost in the scored period, and whether the machine had anything left.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>

#include "lab/history/history.h"
#include "lab/run/proc.h"
#include "scenario/scenario.h"

namespace tallyrun::lab {

class Overhead {
 public:
  // About once a second, until after the load has ended.
  void note(const scenario::Scenario& scenario, double nodes_seconds, Duration now);
  // Who had the cores. Says nothing until the load has ended.
  void account(Yardstick& yardstick) const;
  nlohmann::json to_json() const;

 private:
  struct Reading {
    Duration at;
    UnusedSeconds unused;
    double nodes_seconds, lab_seconds;
    std::map<std::string, double> cpu_seconds;
  };
  std::optional<Reading> first_, last_;
};

}  // namespace tallyrun::lab
