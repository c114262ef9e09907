tallyrun_library(quorum USES ledger)
