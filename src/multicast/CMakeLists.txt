tallyrun_library(multicast
  GROUPS origin relay assembly repair members planning wire
  USES absl::inlined_vector base plan measure PkgConfig::sodium)
