tallyrun_library(engine USES custody multicast)
