find_package(nlohmann_json REQUIRED)
tallyrun_library(nats USES load absl::strings nlohmann_json::nlohmann_json)
