pkg_check_modules(isal REQUIRED IMPORTED_TARGET GLOBAL libisal)
tallyrun_library(store USES ledger absl::flat_hash_map PkgConfig::isal TEST_SHARDS 4 TESTS_ARE REAL_CLOCK 1)

find_package(CLI11 REQUIRED)
tallyrun_program(tallyrun-store-bench store CLI11::CLI11)
