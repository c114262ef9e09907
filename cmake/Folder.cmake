# One folder is one library. Its *_test.cpp files are one test program, and its main.cpp is left
# for tallyrun_program. A large folder sorts its files into sub-folders, which are all of that one library.

include(${CMAKE_CURRENT_LIST_DIR}/Precompiled.cmake)
include(${CMAKE_CURRENT_LIST_DIR}/Tests.cmake)

# Folders depend one way. The target's files may include only from this folder, from the libraries in `uses`,
# and from what those use. A library that is not defined yet allows nothing, so there can be no cycle.
# Any further arguments are sub-folders in their order: see LAYERS below.
function(tallyrun_check_includes target uses files)
  list(TRANSFORM ARGN PREPEND ${CMAKE_CURRENT_SOURCE_DIR}/ OUTPUT_VARIABLE layers)
  list(APPEND layers ${CMAKE_CURRENT_SOURCE_DIR})
  set(folders ${CMAKE_CURRENT_SOURCE_DIR})
  foreach(file ${files})
    cmake_path(GET file PARENT_PATH group)
    list(APPEND folders ${group})
  endforeach()
  foreach(used ${uses})
    if(TARGET ${used})
      get_property(inherited TARGET ${used} PROPERTY TALLYRUN_FOLDERS)
      list(APPEND folders ${inherited})
    endif()
  endforeach()
  list(REMOVE_DUPLICATES folders)
  set_target_properties(${target} PROPERTIES TALLYRUN_FOLDERS "${folders}")

  set(script ${PROJECT_SOURCE_DIR}/cmake/CheckIncludes.cmake)
  add_custom_command(
    OUTPUT ${target}.checked
    COMMAND ${CMAKE_COMMAND} "-DFOLDERS=${folders}" "-DLAYERS=${layers}" "-DFILES=${files}" -P ${script}
    COMMAND ${CMAKE_COMMAND} -E touch ${target}.checked
    DEPENDS ${script} ${files}
    COMMENT "Checking the includes of ${target}"
    VERBATIM)
  target_sources(${target} PRIVATE ${target}.checked)
endfunction()

# tallyrun_library(NAME [LAYERS sub-folder...] [GROUPS sub-folder...] [USES library...] [TEST_USES library...]
#                  [TEST_SHARDS count] [TESTS_ARE argument-of-tallyrun_test...])
# A layer may include only the layers before it, and the folder's own files come last. Groups have no order.
function(tallyrun_library name)
  cmake_parse_arguments(arg "" "TEST_SHARDS" "LAYERS;GROUPS;USES;TEST_USES;TESTS_ARE" ${ARGN})
  if(NOT arg_TEST_SHARDS)
    set(arg_TEST_SHARDS 1)
  endif()
  set(patterns *.cpp *.h)
  foreach(group ${arg_LAYERS} ${arg_GROUPS})
    list(APPEND patterns ${group}/*.cpp ${group}/*.h)
  endforeach()
  file(GLOB sources CONFIGURE_DEPENDS ${patterns})
  set(tests ${sources})
  list(FILTER tests INCLUDE REGEX "_test\\.cpp$")
  list(FILTER sources EXCLUDE REGEX "(_test|/main)\\.cpp$")

  add_library(${name} STATIC ${sources})
  set_target_properties(${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(${name} PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})
  target_link_libraries(${name} PUBLIC ${arg_USES})
  tallyrun_use_precompiled(${name} usual_headers)
  tallyrun_check_includes(${name} "${arg_USES}" "${sources}" ${arg_LAYERS})

  if(tests)
    add_executable(${name}_test ${tests})
    target_link_libraries(${name}_test ${name} ${arg_TEST_USES} GTest::gmock GTest::gtest_main)
    tallyrun_use_precompiled(${name}_test test_headers)
    tallyrun_check_includes(${name}_test "${name};${arg_TEST_USES}" "${tests}")
    set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
    tallyrun_sharded_tests(${name} ${arg_TEST_SHARDS} ${arg_TESTS_ARE})
  endif()
endfunction()

# tallyrun_program(NAME library...): the folder's main.cpp, as build/bin/NAME.
function(tallyrun_program name)
  add_executable(${name} main.cpp)
  target_link_libraries(${name} ${ARGN})
  tallyrun_check_includes(${name} "${ARGN}" ${CMAKE_CURRENT_SOURCE_DIR}/main.cpp)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
  if(NOT TARGET programs)
    add_custom_target(programs)
  endif()
  add_dependencies(programs ${name})
endfunction()
