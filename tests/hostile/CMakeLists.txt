# A member that misbehaves with nothing but its own key, and an outsider, against real nodes.
tallyrun_library(hostile USES processes TEST_SHARDS 2 TESTS_ARE REAL_CLOCK 3 PROCESSES COST 150)
if(TALLYRUN_SANITIZE)
  target_compile_definitions(hostile PUBLIC TALLYRUN_SANITIZED)
endif()
