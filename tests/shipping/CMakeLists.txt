# What users are handed besides the node: the Python client, the examples, the packages and the guides.
file(GLOB tests CONFIGURE_DEPENDS *_test.py)
if(TALLYRUN_SANITIZE)
  list(FILTER tests EXCLUDE REGEX package_test)
endif()

set(kind.references "")  # It reads only the documents.
set(kind.choice "")
set(kind.node_example REAL_CLOCK 1 PROCESSES SHARED_NETWORK COST 100)  # It installs packages with npm.
foreach(test ${tests})
  cmake_path(GET test STEM name)
  string(REPLACE _test "" name ${name})
  if(NOT DEFINED kind.${name})
    set(kind.${name} REAL_CLOCK 1 PROCESSES COST 100)
  endif()
  tallyrun_test(shipping.${name} COMMAND ${DEBIAN_PYTHON} -B ${test} --verbose ${kind.${name}}
    ENVIRONMENT TALLYRUN_BUILD=${PROJECT_BINARY_DIR} PYTHONPATH=${PROJECT_BINARY_DIR}/python)
endforeach()
