cmake_minimum_required(VERSION 3.25)
project(tallyrun VERSION 0.1.0 LANGUAGES C CXX)

include(cmake/Toolchain.cmake)
include(cmake/Dependencies.cmake)
include(cmake/Folder.cmake)
enable_testing()

# From the inside out: a folder may use only those before it.
foreach(folder
    src/base src/ledger src/plan src/measure src/multicast src/store src/custody src/engine src/net
    proto src/rpc src/api clients/cpp clients/python src/node lab src/cli sim fuzz packaging tests tests/shipping)
  if(EXISTS ${PROJECT_SOURCE_DIR}/${folder}/CMakeLists.txt)
    add_subdirectory(${folder})
  endif()
endforeach()
