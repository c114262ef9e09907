tallyrun_library(lab_remote USES lab_run)
