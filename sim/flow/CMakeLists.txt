find_package(nlohmann_json REQUIRED)
tallyrun_library(flow USES custody engine order quorum scoring store CLI11::CLI11 nlohmann_json::nlohmann_json TEST_SHARDS 24)
