# The lab finds it in ../lib, seen from its own program.
add_library(tallyrun-powerloss MODULE calls.cpp recorder.cpp)
target_include_directories(tallyrun-powerloss PRIVATE ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})
target_compile_options(tallyrun-powerloss PRIVATE -fno-sanitize=all -U_FORTIFY_SOURCE)
target_link_options(tallyrun-powerloss PRIVATE -fno-sanitize=all)
set_target_properties(tallyrun-powerloss PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
