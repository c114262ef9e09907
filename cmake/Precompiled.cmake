# Other people's headers that nearly every file includes are parsed once. clang-tidy reads the sources without
# them, so a missing #include still fails.

function(tallyrun_precompile name libraries)
  file(CONFIGURE OUTPUT ${name}.cpp CONTENT "")
  add_library(${name} STATIC ${CMAKE_CURRENT_BINARY_DIR}/${name}.cpp)
  set_target_properties(${name} PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
  target_link_libraries(${name} PUBLIC ${libraries})
  list(TRANSFORM ARGN REPLACE ".+" "<\\0>" OUTPUT_VARIABLE headers)
  target_precompile_headers(${name} PRIVATE ${headers})
endfunction()

function(tallyrun_use_precompiled target headers)
  target_compile_definitions(${target} PRIVATE $<TARGET_PROPERTY:${headers},COMPILE_DEFINITIONS>)
  target_precompile_headers(${target} REUSE_FROM ${headers})
endfunction()

set(usual algorithm array atomic chrono cmath condition_variable deque filesystem functional map memory mutex numeric
  optional ranges set span string thread variant vector
  absl/container/flat_hash_map.h absl/functional/any_invocable.h absl/status/statusor.h fmt/format.h)
tallyrun_precompile(usual_headers fmt::fmt ${usual})
tallyrun_precompile(test_headers "fmt::fmt;GTest::gmock" ${usual} gmock/gmock.h)
