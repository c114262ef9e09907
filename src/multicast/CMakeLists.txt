tallyrun_library(multicast
  LAYERS interface wire state members planning relay origin assembly repair
  USES absl::inlined_vector base plan measure PkgConfig::sodium)
