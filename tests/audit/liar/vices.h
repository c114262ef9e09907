// What the liar is told to do, and how often it has done it. Both are files in its folder.
#pragma once

#include <filesystem>
#include <fstream>
#include <map>
#include <set>
#include <string>

#include "sim/fault/dice.h"

namespace tallyrun::liar {

using sim::fault::Dice;

class Vices {
 public:
  bool has(const std::string& vice) const { return wanted_.contains(vice); }
  bool has_any() const { return !wanted_.empty(); }
  // Takes that part of its chances, and counts each.
  bool indulges(const std::string& vice, double zeal = 1) {
    if (!has(vice) || !dice.chance(zeal)) return false;
    ++told_[vice];
    return true;
  }

  // Whether they have changed. The file has a seed, and then their names.
  bool refresh() {
    std::ofstream report{"told.new"};
    for (const auto& [vice, count] : told_) report << vice << ' ' << count << '\n';
    report.close();
    std::filesystem::rename("told.new", "told");

    std::ifstream orders{"vices"};
    std::uint64_t seed = 0;
    orders >> seed;
    const std::set<std::string> wanted{std::istream_iterator<std::string>{orders}, {}};
    if (wanted == wanted_) return false;
    wanted_ = wanted;
    dice = Dice{seed};
    return true;
  }

  Dice dice{0};

 private:
  std::set<std::string> wanted_;
  std::map<std::string, std::uint64_t> told_;
};

}  // namespace tallyrun::liar
