pkg_check_modules(toml REQUIRED IMPORTED_TARGET tomlplusplus)
tallyrun_library(ledger USES base ed25519 absl::strings absl::time OpenSSL::Crypto PkgConfig::sodium PkgConfig::toml)

# Debian has it only for x86-64. Without it, OpenSSL hashes and seals: see journal/sealing-datagrams.md.
add_library(ipsec_mb INTERFACE)
find_library(IPSEC_MB IPSec_MB)
if(IPSEC_MB)
  target_link_libraries(ipsec_mb INTERFACE ${IPSEC_MB})
  target_compile_definitions(ipsec_mb INTERFACE TALLYRUN_HAS_IPSEC_MB)
endif()
target_link_libraries(ledger PRIVATE ipsec_mb)
