add_subdirectory(preload)
tallyrun_library(lab_powerloss USES base lab_wan TEST_USES store TESTS_ARE REAL_CLOCK 1)
add_dependencies(lab_powerloss tallyrun-powerloss)
