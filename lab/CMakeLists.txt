# From the inside out: a folder may use only those before it.
foreach(folder scoring wan powerloss history load judge html client nats run member remote)
  add_subdirectory(${folder})
endforeach()

find_package(CLI11 REQUIRED)
tallyrun_library(lab USES lab_member lab_remote html nats CLI11::CLI11 TEST_USES net
  TEST_SHARDS 4 TESTS_ARE REAL_CLOCK 4 PROCESSES COST 150)
tallyrun_program(tallyrun-lab lab)
add_dependencies(tallyrun-lab tallyrun)
add_dependencies(lab_test tallyrun-lab)
