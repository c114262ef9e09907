tallyrun_library(base USES absl::status absl::statusor fmt::fmt Threads::Threads)
