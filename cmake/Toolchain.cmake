set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
# Line tables make a profile or a crash readable at little cost in build time.
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -Wno-restrict)

find_program(CCACHE ccache)
if(CCACHE)
  # Checkouts in different folders share the cache. The sloppiness is what ccache asks for precompiled headers.
  set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1
    CCACHE_SLOPPINESS=pch_defines,time_macros ${CCACHE})
endif()
find_program(MOLD mold)
if(MOLD)
  add_link_options(-fuse-ld=mold)
endif()

# Sanitizers find faults of memory and threads that tests pass over. They are off because they slow the program; neither
# gain nor price was measured, and they have no entry in the journal. `make test-asan test-tsan` turns them on, as CI does.
set(TALLYRUN_SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined or thread")
if(TALLYRUN_SANITIZE)
  # Compiles a third faster than -O2, and hides less.
  set(CMAKE_CXX_FLAGS_RELEASE "-O1 -g1 -DNDEBUG -D_GLIBCXX_ASSERTIONS")
  # But the largest simulated networks would then use up their processor time (journal/bug-sanitized-seeds-too-slow.md).
  if(TALLYRUN_SANITIZE STREQUAL "address,undefined")
    add_compile_options(-O2)
  endif()
  add_compile_options(-fsanitize=${TALLYRUN_SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-tsan>)  # about fences in Asio
  add_link_options(-fsanitize=${TALLYRUN_SANITIZE})
  # Line tables and the archives' copies of each object would be a quarter of such a build (journal/disk-of-ci.md).
  add_link_options(LINKER:--compress-debug-sections=zlib)
  set(CMAKE_CXX_ARCHIVE_CREATE "<CMAKE_AR> qcT <TARGET> <OBJECTS>")
endif()
