tallyrun_library(engine USES custody multicast absl::function_ref TEST_SHARDS 12)
