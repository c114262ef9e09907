tallyrun_library(multicast USES absl::inlined_vector base plan measure PkgConfig::sodium)
