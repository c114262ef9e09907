tallyrun_library(history USES base scenario)
