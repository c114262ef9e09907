tallyrun_library(base USES absl::status absl::statusor fmt::fmt Threads::Threads TESTS_ARE REAL_CLOCK 1)

string(REPLACE . , release ${PROJECT_VERSION})
set_source_files_properties(version.cpp PROPERTIES COMPILE_DEFINITIONS TALLYRUN_RELEASE=${release} SKIP_PRECOMPILE_HEADERS ON)
