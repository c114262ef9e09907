tallyrun_library(streams USES base)
