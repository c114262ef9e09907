find_package(CLI11 REQUIRED)

tallyrun_program(tallyrun-sim base CLI11::CLI11)

add_subdirectory(flow)
target_link_libraries(tallyrun-sim flow)

# Packets are made on one thread and freed on another, which costs the C library's allocator a third of a run.
if(NOT TALLYRUN_SANITIZE)
  target_link_libraries(tallyrun-sim jemalloc)
endif()
