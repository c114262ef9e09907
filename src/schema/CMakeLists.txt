pkg_check_modules(protobuf REQUIRED IMPORTED_TARGET GLOBAL protobuf)
find_program(PROTOC protoc REQUIRED)

file(GLOB schemas CONFIGURE_DEPENDS *.proto)
foreach(schema ${schemas})
  cmake_path(GET schema STEM stem)
  list(APPEND generated ${CMAKE_CURRENT_BINARY_DIR}/schema/${stem}.pb.cc ${CMAKE_CURRENT_BINARY_DIR}/schema/${stem}.pb.h)
endforeach()
add_custom_command(
  OUTPUT ${generated}
  COMMAND ${PROTOC} -I ${PROJECT_SOURCE_DIR}/src --cpp_out=. ${schemas}
  DEPENDS ${schemas})
add_library(schema_proto STATIC ${generated})
target_include_directories(schema_proto SYSTEM PUBLIC ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(schema_proto PUBLIC PkgConfig::protobuf)
set_target_properties(schema_proto PROPERTIES EXPORT_COMPILE_COMMANDS OFF)

tallyrun_library(schema USES base schema_proto)
