pkg_check_modules(toml REQUIRED IMPORTED_TARGET tomlplusplus)
tallyrun_library(ledger USES base absl::strings OpenSSL::Crypto PkgConfig::sodium PkgConfig::toml)
