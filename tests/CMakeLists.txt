# Tests on real processes of the shipped program, through its command line and its API.
tallyrun_library(processes USES node client GTest::gmock TEST_SHARDS 8 TESTS_ARE REAL_CLOCK 1 PROCESSES COST 100)
target_compile_definitions(processes PUBLIC TALLYRUN_PROGRAM="$<TARGET_FILE:tallyrun>"
                           PRIVATE SLOW_CLOCK_LIBRARY="$<TARGET_FILE:slow_clock>")
add_dependencies(processes tallyrun slow_clock)

add_subdirectory(api)
add_subdirectory(audit)
add_subdirectory(costs)
add_subdirectory(hostile)
add_subdirectory(shipping)
add_subdirectory(slow_clock)
add_subdirectory(upgrade)

# The check that keeps folders apart can fail: here, the node is allowed no folder but its own.
set(node ${PROJECT_SOURCE_DIR}/src/node)
tallyrun_test(includes COMMAND ${CMAKE_COMMAND} -DFOLDERS=${node} -DFILES=${node}/daemon.h
  -P ${PROJECT_SOURCE_DIR}/cmake/CheckIncludes.cmake)
set_tests_properties(includes PROPERTIES PASS_REGULAR_EXPRESSION "may[ \n]+not[ \n]+include[ \n]+api/server.h")
