tallyrun_library(lab_member USES lab_run)
