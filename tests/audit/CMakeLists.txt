# The independent audit. It shares no code with the product: it needs only the program and the .proto files.
set(tools ${PROJECT_BINARY_DIR}/audit)
find_program(GRPC_PYTHON_PLUGIN grpc_python_plugin REQUIRED)
file(GLOB protos CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/proto/tallyrun/v1/*.proto)
file(MAKE_DIRECTORY ${tools})

add_custom_command(
  OUTPUT ${tools}/tallyrun/v1/types_pb2.py
  COMMAND ${PROTOC} -I ${PROJECT_SOURCE_DIR}/proto --python_out=${tools} --grpc_out=${tools}
          --plugin=protoc-gen-grpc=${GRPC_PYTHON_PLUGIN} ${protos}
  DEPENDS ${protos})

# It is loaded into other programs too, so it is built without the project's sanitizers.
add_library(audit_undo_log MODULE faults/undo_log.cpp)
set_target_properties(audit_undo_log PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${tools})
target_compile_options(audit_undo_log PRIVATE -fno-sanitize=all -U_FORTIFY_SOURCE)
target_link_options(audit_undo_log PRIVATE -fno-sanitize=all)

add_custom_target(audit ALL DEPENDS ${tools}/tallyrun/v1/types_pb2.py)
add_dependencies(audit audit_undo_log python_client tallyrun)

add_test(NAME audit_checker COMMAND /usr/bin/python3 -m unittest discover -p *_test.py
         WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(audit_checker PROPERTIES ENVIRONMENT
                     "AUDIT_UNDO_LIBRARY=$<TARGET_FILE:audit_undo_log>;AUDIT_BUILD=${PROJECT_BINARY_DIR}")

# A sanitizer's own memory would count against the node's limit.
if(NOT TALLYRUN_SANITIZE)
  add_test(NAME audit COMMAND /usr/bin/python3 ${CMAKE_CURRENT_SOURCE_DIR} --build ${PROJECT_BINARY_DIR}
                              run --short --members 5)
  set_tests_properties(audit PROPERTIES SKIP_RETURN_CODE 77 PROCESSORS 2 TIMEOUT 1200)
endif()
