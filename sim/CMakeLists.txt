find_package(CLI11 REQUIRED)

tallyrun_program(tallyrun-sim base CLI11::CLI11)

if(TARGET multicast)
  add_subdirectory(flow)
  target_link_libraries(tallyrun-sim flow)
  target_compile_definitions(tallyrun-sim PRIVATE WITH_FLOW)
endif()
