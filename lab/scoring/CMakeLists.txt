find_package(nlohmann_json REQUIRED)
tallyrun_library(scoring USES ledger scenario nlohmann_json::nlohmann_json)
