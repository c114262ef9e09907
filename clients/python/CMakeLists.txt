# Builds the package into build/python, for the tests and the .deb. Debian's modules need Debian's Python.
find_program(DEBIAN_PYTHON python3 PATHS /usr/bin NO_DEFAULT_PATH REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS setup.py native.cpp ../cpp/zstd_* tallyrun/*.py
  ${PROJECT_SOURCE_DIR}/proto/tallyrun/v1/*.proto)
add_custom_command(
  OUTPUT ${PROJECT_BINARY_DIR}/python/tallyrun/v1/__init__.py
  COMMAND ${DEBIAN_PYTHON} -W ignore setup.py --quiet build_py --force --build-lib ${PROJECT_BINARY_DIR}/python
          build_ext --force --build-lib ${PROJECT_BINARY_DIR}/python --build-temp ${CMAKE_CURRENT_BINARY_DIR}/objects
  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}
  DEPENDS ${sources})
add_custom_target(python_client ALL DEPENDS ${PROJECT_BINARY_DIR}/python/tallyrun/v1/__init__.py)

# Only for clang-tidy. setup.py compiles it, without the sanitizers, whose libraries Python could not load.
add_library(python_native OBJECT EXCLUDE_FROM_ALL native.cpp)
target_include_directories(python_native PRIVATE ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})
