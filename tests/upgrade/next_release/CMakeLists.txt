# A made-up next release, for rolling_test.py. Each file here takes the place of the one that it includes, since the
# linker then no longer needs that member of the library.
file(GLOB changes CONFIGURE_DEPENDS *.cpp)
add_executable(tallyrun-next ${PROJECT_SOURCE_DIR}/src/cli/main.cpp ${changes})
target_link_libraries(tallyrun-next cli)
string(REPLACE . , release ${PROJECT_VERSION})
target_compile_definitions(tallyrun-next PRIVATE TALLYRUN_RELEASE=${release})
set_target_properties(tallyrun-next PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
