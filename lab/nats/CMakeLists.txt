tallyrun_library(nats USES load TEST_USES absl::strings TESTS_ARE REAL_CLOCK 1)
