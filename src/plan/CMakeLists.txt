tallyrun_library(plan USES base ledger quorum TEST_USES glpk)
