add_subdirectory(preload)
tallyrun_library(lab_powerloss USES base lab_wan TEST_USES store)
add_dependencies(lab_powerloss tallyrun-powerloss)
