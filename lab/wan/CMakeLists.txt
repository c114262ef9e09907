tallyrun_library(lab_wan USES base scenario TESTS_ARE REAL_CLOCK 1)
add_subdirectory(calibration)
