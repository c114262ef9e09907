tallyrun_library(nats USES load TEST_USES absl::strings)
