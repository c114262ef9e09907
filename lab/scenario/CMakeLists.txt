find_package(tomlplusplus REQUIRED)
tallyrun_library(scenario USES base plan tomlplusplus::tomlplusplus)
