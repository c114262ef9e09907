tallyrun_library(custody USES multicast store absl::any_invocable absl::btree absl::flat_hash_map absl::inlined_vector)
