// Throwaway: switches and a trace for one-threaded runs of the flow simulator.
#pragma once
#include <cstdlib>
#include <map>
#include <vector>
#include <algorithm>
#include <array>
#include <cstdint>
namespace xp {
inline double knob(const char* name, double usual) { const char* t = std::getenv(name); return t ? std::atof(t) : usual; }
#define KNOB(name, usual) ([] { static const double v = xp::knob(name, usual); return v; }())
inline double now = 0;  // ms
inline std::vector<std::vector<double>> way, through;
// When a block's last chunk would reach each site, with ever fewer waits.
enum { kSent, kRound, kAtRelay, kDispatched, kSaved, kLevels };
struct Block { double saved; std::vector<std::array<float, kLevels>> at; std::map<int, double> relays; };
inline std::vector<std::map<std::uint64_t, Block>> blocks;  // by origin and end
inline std::vector<std::map<std::uint64_t, std::array<double, 2>>> hops;  // by origin and offset: dispatched, at relay
inline std::vector<std::vector<std::vector<double>>> synced, votes_left;
inline double vote_bytes = 0, vote_frames = 0;
struct Leg { Block* block; double dispatched, at_relay, round; int origin; };
inline std::map<const void*, std::vector<Leg>> rounds;
inline Block* block_of(int origin, std::uint64_t offset) {
  auto it = blocks[origin].upper_bound(offset);
  return it == blocks[origin].end() ? nullptr : &it->second;
}
inline std::array<double, 2>& hop_of(int origin, std::uint64_t offset) { return std::prev(hops[origin].upper_bound(offset))->second; }
inline void reach(const Leg& leg, int relay, int to) {
  if (!leg.block || to == leg.origin) return;
  const double w = way[relay][to], both = way[leg.origin][relay] + w;
  const double t[] = {now + w, leg.round + w, leg.at_relay + w, leg.dispatched + both, leg.block->saved + both};
  for (int l = 0; l < kLevels; ++l) leg.block->at[to][l] = std::max<float>(leg.block->at[to][l], t[l] - leg.block->saved);
}
}
