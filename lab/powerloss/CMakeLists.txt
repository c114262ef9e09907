add_subdirectory(preload)
tallyrun_library(lab_powerloss USES base lab_wan)
add_dependencies(lab_powerloss tallyrun-powerloss)
