tallyrun_library(lab_wan USES base scenario)
add_subdirectory(calibration)
