tallyrun_library(node USES api net engine absl::time)
