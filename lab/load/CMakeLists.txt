tallyrun_library(load USES history lab_wan ledger TESTS_ARE REAL_CLOCK 1)
