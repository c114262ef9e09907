pkg_check_modules(isal REQUIRED IMPORTED_TARGET GLOBAL libisal)
tallyrun_library(multicast
  LAYERS interface wire state members planning relay origin assembly repair
  USES streams plan measure absl::inlined_vector PkgConfig::sodium PkgConfig::isal)
