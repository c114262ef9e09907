tallyrun_library(streams USES base absl::inlined_vector)
