pkg_check_modules(isal REQUIRED IMPORTED_TARGET GLOBAL libisal)
tallyrun_library(store USES ledger absl::flat_hash_map PkgConfig::isal)
