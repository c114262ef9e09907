tallyrun_library(lab_powerloss USES base)
