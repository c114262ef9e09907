find_package(nlohmann_json REQUIRED)
tallyrun_library(scoring USES scenario nlohmann_json::nlohmann_json)
