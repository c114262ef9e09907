# The independent audit. Its recorders and its checker share no code with the product: they need only the .proto files.
set(tools ${PROJECT_BINARY_DIR}/audit)
find_program(GRPC_PYTHON_PLUGIN grpc_python_plugin REQUIRED)
file(GLOB protos CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/proto/tallyrun/v1/*.proto)
file(MAKE_DIRECTORY ${tools})

add_custom_command(
  OUTPUT ${tools}/tallyrun/v1/types_pb2.py
  COMMAND ${PROTOC} -I ${PROJECT_SOURCE_DIR}/proto --python_out=${tools} --grpc_out=${tools}
          --plugin=protoc-gen-grpc=${GRPC_PYTHON_PLUGIN} ${protos}
  DEPENDS ${protos})

add_custom_target(audit ALL DEPENDS ${tools}/tallyrun/v1/types_pb2.py)
add_dependencies(audit python_client tallyrun)

# They are loaded into other programs too, so they are built without the project's sanitizers.
foreach(name undo_log clock)
  add_library(audit_${name} MODULE faults/${name}.cpp)
  set_target_properties(audit_${name} PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${tools})
  target_compile_options(audit_${name} PRIVATE -fno-sanitize=all -U_FORTIFY_SOURCE)
  target_link_options(audit_${name} PRIVATE -fno-sanitize=all)
  add_dependencies(audit audit_${name})
endforeach()

# These use the C++ client in order to judge it.
foreach(source faults/pay_lines.cpp recording/follow.cpp)
  cmake_path(GET source STEM name)
  add_executable(audit_${name} ${source})
  target_link_libraries(audit_${name} client)
  set_target_properties(audit_${name} PROPERTIES OUTPUT_NAME ${name} RUNTIME_OUTPUT_DIRECTORY ${tools})
  add_dependencies(audit audit_${name})
endforeach()

add_subdirectory(liar)

tallyrun_test(audit_checker COMMAND /usr/bin/python3 -m unittest discover -p *_test.py
  REAL_CLOCK 1 WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}
  ENVIRONMENT AUDIT_UNDO_LIBRARY=$<TARGET_FILE:audit_undo_log> AUDIT_BUILD=${PROJECT_BINARY_DIR})

# A sanitizer's own memory would count against the node's limit.
if(NOT TALLYRUN_SANITIZE)
  tallyrun_test(audit COMMAND /usr/bin/python3 ${CMAKE_CURRENT_SOURCE_DIR} --build ${PROJECT_BINARY_DIR}
    run --short --members 5 REAL_CLOCK 4 PROCESSES COST 200)
  set_tests_properties(audit PROPERTIES SKIP_RETURN_CODE 77)
endif()
