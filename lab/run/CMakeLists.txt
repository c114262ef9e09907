tallyrun_library(lab_run USES judge lab_client lab_powerloss node absl::cleanup)
