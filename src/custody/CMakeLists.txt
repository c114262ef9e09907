tallyrun_library(custody
  GROUPS saving delivering starting trimming checking talking keeping leaving
  USES multicast store absl::any_invocable absl::btree absl::flat_hash_map absl::inlined_vector)
