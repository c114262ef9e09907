tallyrun_library(archiving USES node)
