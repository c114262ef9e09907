tallyrun_library(lab_remote USES lab_run TEST_USES net TESTS_ARE REAL_CLOCK 1)
