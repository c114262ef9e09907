tallyrun_library(lab_wan USES base)
add_subdirectory(calibration)
