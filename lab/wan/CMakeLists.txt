tallyrun_library(lab_wan USES base)
