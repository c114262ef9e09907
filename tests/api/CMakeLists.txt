# The API, its client, its commands and its monitoring, against real nodes.
find_package(nlohmann_json REQUIRED)
tallyrun_library(services USES processes TEST_USES standard_proto nlohmann_json::nlohmann_json
  TEST_SHARDS 8 TESTS_ARE REAL_CLOCK 1 PROCESSES COST 100)
if(TALLYRUN_SANITIZE)
  target_compile_definitions(services PUBLIC TALLYRUN_SANITIZED)
endif()
