tallyrun_library(custody
  LAYERS interface state talking keeping saving orphans delivering trimming committing checking starting leaving ordering
  USES order quorum streams store schema absl::any_invocable absl::btree absl::flat_hash_map absl::inlined_vector)
