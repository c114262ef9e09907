tallyrun_library(node USES api net engine absl::time TESTS_ARE REAL_CLOCK 1)
