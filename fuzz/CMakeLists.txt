# Every build compiles the targets. With TALLYRUN_FUZZ, which `make fuzz` sets, they become programs and tests.
# They find inputs that crash a decoder or swell its memory; how many was not measured. It is off because it needs clang
# and a build of its own. Turn it on after changing a decoder, as CI does. See journal/check-then-parse.md.
set(TALLYRUN_FUZZ_SECONDS 10 CACHE STRING "How long each fuzzer runs")
file(GLOB targets CONFIGURE_DEPENDS *.cpp)
list(FILTER targets EXCLUDE REGEX "/main\\.cpp$")
add_custom_target(fuzzers)

# The rest of the node's folder would bring in all of gRPC.
set(configuration_sources config.cpp config_fields.cpp text_file.cpp units.cpp)
list(TRANSFORM configuration_sources PREPEND ${PROJECT_SOURCE_DIR}/src/node/)
set(certificate_libraries rpc)
set(envelope_sources envelope.cpp zstd_frame.cpp zstd_tables.cpp)
list(TRANSFORM envelope_sources PREPEND ${PROJECT_SOURCE_DIR}/clients/cpp/)
set(envelope_libraries PkgConfig::zstd)
set(submit_request_sources ${PROJECT_SOURCE_DIR}/src/api/submit_request.cpp)
set(submit_request_libraries rpc)
file(GLOB grpc_server_sources CONFIGURE_DEPENDS ../src/api/serving/*.cpp ../tests/api/raw_connection.cpp)
list(FILTER grpc_server_sources EXCLUDE REGEX "_test\\.cpp$")
set(grpc_server_libraries rpc nghttp2)

if(NOT TALLYRUN_FUZZ)
  add_library(fuzz OBJECT ${targets} main.cpp)
  target_link_libraries(fuzz engine net rpc GTest::gtest)
  return()
endif()

foreach(source ${targets})
  get_filename_component(name ${source} NAME_WE)
  add_executable(fuzz-${name} ${source} main.cpp ${${name}_sources})
  target_link_libraries(fuzz-${name} engine net ${${name}_libraries} GTest::gtest absl::time -fsanitize=fuzzer)
  add_dependencies(fuzzers fuzz-${name})
  file(MAKE_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/corpus/${name})
  add_test(NAME fuzz-${name}
    COMMAND fuzz-${name} -max_total_time=${TALLYRUN_FUZZ_SECONDS} -timeout=60 -artifact_prefix=${name}- corpus/${name})
endforeach()
