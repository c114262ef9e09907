pkg_check_modules(nghttp2 REQUIRED IMPORTED_TARGET libnghttp2)
tallyrun_library(lab_client USES load ledger proto PkgConfig::nghttp2 TESTS_ARE REAL_CLOCK 1)
