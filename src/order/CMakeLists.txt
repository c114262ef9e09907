tallyrun_library(order USES quorum)
