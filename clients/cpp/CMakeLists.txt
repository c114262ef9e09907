tallyrun_library(client USES rpc TEST_USES store)
