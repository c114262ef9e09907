#include "fuzz/target.h"
#include "node/config.h"

namespace tallyrun::fuzz {

std::vector<Bytes> examples() {
  const node::Config config{.key = "node.key",
                            .roster = "roster.toml",
                            .listen = "[::]:7400",
                            .uplink = Rate::megabits(1000),
                            .origin_log = "origin",
                            .replicas = "replicas",
                            .memory_bytes = 256 << 20,
                            .threads = 4};
  return {bytes_of(to_toml(config))};
}

void check(ByteView input) { node::parse_config(as_text(input), "/etc/tallyrun/node.toml").IgnoreError(); }

}  // namespace tallyrun::fuzz
