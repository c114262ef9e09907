# What the API's server and its clients share.
tallyrun_library(rpc USES quorum proto TESTS_ARE REAL_CLOCK 1)
