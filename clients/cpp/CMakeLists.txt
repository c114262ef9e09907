tallyrun_library(client USES rpc)
