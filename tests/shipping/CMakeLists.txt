# What users are handed besides the node: the Python client, the examples, the packages and the guides.
file(GLOB tests CONFIGURE_DEPENDS *_test.py)
if(TALLYRUN_SANITIZE)
  list(FILTER tests EXCLUDE REGEX package_test)
endif()
foreach(test ${tests})
  cmake_path(GET test STEM name)
  string(REPLACE _test "" name ${name})
  add_test(NAME shipping.${name} COMMAND ${DEBIAN_PYTHON} -B ${test} --verbose)
  set_tests_properties(shipping.${name} PROPERTIES
    ENVIRONMENT "TALLYRUN_BUILD=${PROJECT_BINARY_DIR};PYTHONPATH=${PROJECT_BINARY_DIR}/python" TIMEOUT 900
    LABELS processes COST 100)
endforeach()
set_tests_properties(shipping.references PROPERTIES LABELS documents)
