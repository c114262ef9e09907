tallyrun_library(multicast USES base plan measure PkgConfig::sodium)
