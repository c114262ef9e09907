pkg_check_modules(zstd REQUIRED IMPORTED_TARGET GLOBAL libzstd)

tallyrun_library(client USES rpc PkgConfig::zstd TEST_USES store)

# tools/bench-records runs it.
tallyrun_program(tallyrun-records-bench client)
