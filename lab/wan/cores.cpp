#include "lab/wan/cores.h"

namespace tallyrun::lab::wan {
namespace {

constexpr std::size_t kCoresForEachChild = 8;
// At full rate the lab works half as much as its nodes.
constexpr double kChildrensPart = 0.66;

std::optional<Cores> divided;

}  // namespace

void divide_cores(std::size_t children) {
  Cores cores{};
  ::sched_getaffinity(0, sizeof cores.for_lab, &cores.for_lab);
  const int count = CPU_COUNT(&cores.for_lab);
  divided.reset();
  if (static_cast<std::size_t>(count) < kCoresForEachChild * children) return;
  for (int core = 0; CPU_COUNT(&cores.for_children) < static_cast<int>(count * kChildrensPart); ++core) {
    if (!CPU_ISSET(core, &cores.for_lab)) continue;
    CPU_CLR(core, &cores.for_lab);
    CPU_SET(core, &cores.for_children);
  }
  divided = cores;
}

const std::optional<Cores>& divided_cores() { return divided; }

}  // namespace tallyrun::lab::wan
