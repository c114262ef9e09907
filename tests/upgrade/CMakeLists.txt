add_executable(migration_test migration_test.cpp)
target_link_libraries(migration_test node GTest::gmock GTest::gtest_main)
set_target_properties(migration_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
tallyrun_test(migration COMMAND $<TARGET_FILE:migration_test> WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})

foreach(case Format9AtLevel4 Format9 Format8 Format7 Format6 Format5 Format5WithRevokedProducers Format3 Format3WithARetiredKey
             ADiskLostInTheUpgrade ADiskOfFormat7LostInTheUpgrade ADiskOfFormat8LostInTheUpgrade
             ABacklogOfFormat8)
  tallyrun_test(upgrade.${case} COMMAND ${DEBIAN_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/upgrade_test.py --verbose ${case}
    REAL_CLOCK 1 PROCESSES COST 100
    ENVIRONMENT TALLYRUN_BUILD=${PROJECT_BINARY_DIR}
    PYTHONPATH=${PROJECT_BINARY_DIR}/python:${PROJECT_SOURCE_DIR}/tests/shipping:${PROJECT_SOURCE_DIR}/tests/audit)
endforeach()

add_subdirectory(next_release)
tallyrun_test(upgrade.Rolling COMMAND ${DEBIAN_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/rolling_test.py --verbose
  REAL_CLOCK 1 PROCESSES COST 100 ENVIRONMENT TALLYRUN_BUILD=${PROJECT_BINARY_DIR}
  PYTHONPATH=${PROJECT_BINARY_DIR}/python:${PROJECT_SOURCE_DIR}/tests/shipping)

foreach(case WithTheOrder ThereAndBack LeftBehind WithAStandby)
  tallyrun_test(upgrade.${case} COMMAND ${DEBIAN_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/earlier_release_test.py --verbose ${case}
    REAL_CLOCK 2 PROCESSES COST 100 ENVIRONMENT TALLYRUN_BUILD=${PROJECT_BINARY_DIR}
    PYTHONPATH=${PROJECT_BINARY_DIR}/python:${PROJECT_SOURCE_DIR}/tests/shipping)
endforeach()
