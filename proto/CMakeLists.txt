# The generated code of the public API, and of gRPC's standard health and reflection services.
pkg_check_modules(grpc REQUIRED IMPORTED_TARGET GLOBAL grpc++ protobuf)
find_program(PROTOC protoc REQUIRED)
find_program(GRPC_CPP_PLUGIN grpc_cpp_plugin REQUIRED)
find_path(GRPC_PROTO_DIR grpc/health/v1/health.proto PATHS /usr/share/grpc-proto REQUIRED)

function(generate_library name root)
  foreach(file ${ARGN})
    string(REGEX REPLACE "\\.proto$" "" stem ${CMAKE_CURRENT_BINARY_DIR}/${file})
    list(APPEND generated ${stem}.pb.cc ${stem}.pb.h ${stem}.grpc.pb.cc ${stem}.grpc.pb.h)
    list(APPEND sources ${root}/${file})
  endforeach()
  add_custom_command(
    OUTPUT ${generated}
    COMMAND ${PROTOC} -I ${root} --cpp_out=. --grpc_out=. --plugin=protoc-gen-grpc=${GRPC_CPP_PLUGIN} ${sources}
    DEPENDS ${sources})
  add_library(${name} STATIC ${generated})
  target_include_directories(${name} SYSTEM PUBLIC ${CMAKE_CURRENT_BINARY_DIR})
  target_link_libraries(${name} PUBLIC PkgConfig::grpc)
  set_target_properties(${name} PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
endfunction()

file(GLOB files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} tallyrun/v1/*.proto)
generate_library(proto ${CMAKE_CURRENT_SOURCE_DIR} ${files})
generate_library(standard_proto ${GRPC_PROTO_DIR}
  grpc/health/v1/health.proto grpc/reflection/v1alpha/reflection.proto)
