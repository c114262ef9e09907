# A member that misbehaves with nothing but its own key, and an outsider, against real nodes.
tallyrun_library(hostile USES processes TEST_SHARDS 2 TESTS_START_PROCESSES)
if(TALLYRUN_SANITIZE)
  target_compile_definitions(hostile PUBLIC TALLYRUN_SANITIZED)
endif()
