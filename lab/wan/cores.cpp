#include "lab/wan/cores.h"

namespace tallyrun::lab::wan {
namespace {

constexpr std::size_t kCoresForEachChild = 8;
// At full rate the punctual threads work under half as much as the nodes.
constexpr double kChildrensPart = 0.7;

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

bool roam_if_divided() {
  if (!divided) return false;
  cpu_set_t all;
  CPU_OR(&all, &divided->for_lab, &divided->for_children);
  return ::sched_setaffinity(0, sizeof all, &all) == 0;
}

const std::optional<Cores>& divided_cores() { return divided; }

}  // namespace tallyrun::lab::wan
