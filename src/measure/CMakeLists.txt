tallyrun_library(measure USES base)
