# Tests on real processes of the shipped program, through its command line and its API.
tallyrun_library(processes USES node client GTest::gmock)
target_compile_definitions(processes PUBLIC TALLYRUN_PROGRAM="$<TARGET_FILE:tallyrun>")
add_dependencies(processes tallyrun)

add_subdirectory(api)
add_subdirectory(audit)
