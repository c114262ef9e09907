tallyrun_library(plan USES base)
