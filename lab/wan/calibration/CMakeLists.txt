# These tests assert timing, so ctest does not know them: `make calibrate` runs them on a quiet machine.
find_package(nlohmann_json REQUIRED)
add_executable(lab_calibration ping_and_iperf.cpp under_load.cpp)
target_link_libraries(lab_calibration lab_wan nlohmann_json::nlohmann_json GTest::gtest_main)
set_target_properties(lab_calibration PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
