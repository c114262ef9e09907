tallyrun_library(load USES history lab_wan ledger)
