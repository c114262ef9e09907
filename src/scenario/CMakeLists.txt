find_package(nlohmann_json REQUIRED)
find_package(tomlplusplus REQUIRED)
tallyrun_library(scenario USES base plan tomlplusplus::tomlplusplus TEST_USES nlohmann_json::nlohmann_json)
