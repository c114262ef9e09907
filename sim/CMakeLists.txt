find_package(CLI11 REQUIRED)

add_subdirectory(fault)
add_subdirectory(flow)
tallyrun_program(tallyrun-sim fault flow)

# Packets are made on one thread and freed on another, which costs the C library's allocator a third of a run.
if(NOT TALLYRUN_SANITIZE)
  target_link_libraries(tallyrun-sim jemalloc)
endif()

# `make sim` runs more.
# Under ASan, run a failing seed by itself to see where its memory was allocated.
tallyrun_test(seeds COMMAND $<TARGET_FILE:tallyrun-sim> --seeds 1..200 --jobs 8 COST 200
  ENVIRONMENT ASAN_OPTIONS=malloc_context_size=0)

# `make planted-bugs` is slow and seldom run, so this notices when the code has moved away from a patch.
tallyrun_test(planted_patches WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}
  COMMAND sh -c "cat sim/planted/*.patch | patch --dry-run --batch --forward -p1")
