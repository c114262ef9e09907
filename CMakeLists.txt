cmake_minimum_required(VERSION 3.25)
project(tallyrun VERSION 0.7.0 LANGUAGES C CXX)

include(cmake/Toolchain.cmake)
include(cmake/Hardening.cmake)
include(cmake/Dependencies.cmake)
include(cmake/Folder.cmake)
enable_testing()

# From the inside out: a folder may use only those before it.
foreach(folder
    src/base src/ed25519 src/ledger src/quorum src/order src/plan src/scenario src/measure src/streams src/multicast src/store src/schema src/custody
    src/engine src/net proto src/rpc src/api src/node src/archiving clients/cpp clients/python src/cli
    lab sim fuzz packaging tests)
  add_subdirectory(${folder})
endforeach()
