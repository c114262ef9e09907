tallyrun_library(custody
  LAYERS interface state talking keeping saving delivering trimming checking starting leaving
  USES streams store schema absl::any_invocable absl::btree absl::flat_hash_map absl::inlined_vector)
