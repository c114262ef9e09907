find_package(nlohmann_json REQUIRED)
tallyrun_library(judge USES history scoring load rpc absl::flat_hash_map nlohmann_json::nlohmann_json)
