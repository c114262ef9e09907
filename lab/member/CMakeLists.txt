tallyrun_library(lab_member USES client lab_run)
