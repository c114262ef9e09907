# It is loaded ahead of a sanitizer's runtime, so it is built without one.
add_library(slow_clock MODULE preload.cpp)
set_target_properties(slow_clock PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
target_compile_options(slow_clock PRIVATE -fno-sanitize=all)
target_link_options(slow_clock PRIVATE -fno-sanitize=all)
