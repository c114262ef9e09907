tallyrun_library(plan USES base TEST_USES glpk)
