# One folder is one library. Its *_test.cpp files are one test program, and its main.cpp is left
# for tallyrun_program.

# Folders depend one way. Fails the configuration if a library uses one that comes later in the top
# CMakeLists.txt, if a source includes a header of a library that it does not declare, or if the product
# includes the code that tests it. The one exception is the scenario reader, for `tallyrun plan`.
function(tallyrun_check_includes name uses)
  set(allowed ${name} ${uses})
  foreach(used ${uses})
    if(TARGET ${used})
      get_target_property(inherited ${used} TALLYRUN_ALLOWED)
      list(APPEND allowed ${inherited})
    elseif(IS_DIRECTORY ${PROJECT_SOURCE_DIR}/src/${used})
      message(FATAL_ERROR "${name} may not use ${used}, which is built on top of it")
    endif()
  endforeach()
  list(REMOVE_DUPLICATES allowed)
  set_target_properties(${name} PROPERTIES TALLYRUN_ALLOWED "${allowed}")
  foreach(source ${ARGN})
    file(STRINGS ${source} includes REGEX "^#include \"[a-z_]+/")
    foreach(line ${includes})
      string(REGEX REPLACE "^#include \"([a-z_]+)/.*" "\\1" folder "${line}")
      if(IS_DIRECTORY ${PROJECT_SOURCE_DIR}/src/${folder} AND NOT folder IN_LIST allowed)
        message(FATAL_ERROR "${source}: ${name} may not use ${folder}")
      endif()
      if(IS_DIRECTORY ${PROJECT_SOURCE_DIR}/src/${name} AND folder MATCHES "^(lab|sim|fuzz|tests)$"
         AND NOT "${name} ${line}" MATCHES "^cli #include \"lab/scenario/")
        message(FATAL_ERROR "${source}: the product may not use ${folder}")
      endif()
    endforeach()
  endforeach()
endfunction()

# tallyrun_library(NAME [USES library...] [TEST_USES library...])
function(tallyrun_library name)
  cmake_parse_arguments(arg "" "" "USES;TEST_USES" ${ARGN})
  file(GLOB sources CONFIGURE_DEPENDS *.cpp *.h)
  file(GLOB tests CONFIGURE_DEPENDS *_test.cpp)
  list(FILTER sources EXCLUDE REGEX "(_test|/main)\\.cpp$")

  add_library(${name} STATIC ${sources})
  set_target_properties(${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(${name} PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})
  target_link_libraries(${name} PUBLIC ${arg_USES})
  tallyrun_check_includes(${name} "${arg_USES}" ${sources})

  if(tests)
    add_executable(${name}_test ${tests})
    target_link_libraries(${name}_test ${name} ${arg_TEST_USES} GTest::gmock GTest::gtest_main)
    set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
    add_test(NAME ${name} COMMAND ${name}_test WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
  endif()
endfunction()

# tallyrun_program(NAME library...): the folder's main.cpp, as build/bin/NAME.
function(tallyrun_program name)
  add_executable(${name} main.cpp)
  target_link_libraries(${name} ${ARGN})
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
  if(NOT TARGET programs)
    add_custom_target(programs)
  endif()
  add_dependencies(programs ${name})
endfunction()
