tallyrun_library(ed25519 USES absl::flat_hash_map absl::inlined_vector PkgConfig::sodium TEST_USES OpenSSL::Crypto)
