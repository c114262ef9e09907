find_package(CLI11 REQUIRED)

tallyrun_library(cli USES archiving client node plan scenario store CLI11::CLI11)

tallyrun_program(tallyrun cli)

# A node allocates for every datagram, and frees on other threads: see journal/waking-up.md.
if(NOT TALLYRUN_SANITIZE)
  target_link_libraries(tallyrun jemalloc)
endif()
