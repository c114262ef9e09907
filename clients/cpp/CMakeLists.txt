pkg_check_modules(zstd REQUIRED IMPORTED_TARGET GLOBAL libzstd)
pkg_check_modules(p11_kit REQUIRED IMPORTED_TARGET p11-kit-1)

tallyrun_library(client USES rpc PkgConfig::p11_kit PkgConfig::zstd TEST_USES store TESTS_ARE REAL_CLOCK 1)

# tools/bench-records runs it.
tallyrun_program(tallyrun-records-bench client)
