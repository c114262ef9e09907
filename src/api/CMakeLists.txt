find_package(nlohmann_json REQUIRED)
find_package(prometheus-cpp REQUIRED)
pkg_check_modules(nghttp2 REQUIRED IMPORTED_TARGET libnghttp2)

tallyrun_library(api
  LAYERS serving
  USES engine net rpc standard_proto nlohmann_json::nlohmann_json prometheus-cpp::core PkgConfig::nghttp2
  TESTS_ARE REAL_CLOCK 1)

# The status page's files become string constants.
set(type.html text/html)
set(type.css text/css)
set(type.js text/javascript)
set(type.svg image/svg+xml)
file(GLOB files CONFIGURE_DEPENDS page/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${files})
foreach(file ${files})
  cmake_path(GET file FILENAME name)
  cmake_path(GET file EXTENSION extension)
  string(REPLACE index.html "" name ${name})
  file(READ ${file} text)
  string(APPEND entries "{\"/${name}\", \"${type${extension}}\", R\"page(${text})page\"},\n")
endforeach()
file(CONFIGURE OUTPUT page_files.inc CONTENT "@entries@" @ONLY)
target_include_directories(api PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
