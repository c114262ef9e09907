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
}
#include <cstdio>
#include <string>
namespace xp { struct Stats { std::map<std::string, double> m; ~Stats() { if (std::getenv("STATS")) for (auto& [k, v] : m) std::fprintf(stderr, "%s=%.0f ", k.c_str(), v); } }; inline Stats stats; inline bool on = false; }
#define STAT(name, n) do { static double& c = xp::stats.m[name]; if (xp::on) c += (n); } while (0)
