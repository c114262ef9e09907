tallyrun_library(ed25519 USES absl::flat_hash_map PkgConfig::sodium)
