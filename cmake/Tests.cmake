# Every test is of one of two kinds, and the kinds never run together.
#   simulated   It needs only CPU, so the machine may be full.
#   real-clock  It waits for threads, sockets or processes. It has a network of its own, and a weight in cores.
# Tests that start nodes are also labelled `processes`, and `make check` leaves those out.

# Only a hang should reach it, on a host that is many times slower than usual.
set(TALLYRUN_TEST_TIMEOUT 1500)

# tallyrun_test(NAME COMMAND word... [REAL_CLOCK cores [PROCESSES] [SHARED_NETWORK]] [COST rank]
#               [ENVIRONMENT name=value...] [WORKING_DIRECTORY folder])
# Those of a higher cost start first.
function(tallyrun_test name)
  cmake_parse_arguments(PARSE_ARGV 1 arg "PROCESSES;SHARED_NETWORK" "REAL_CLOCK;COST;WORKING_DIRECTORY" "COMMAND;ENVIRONMENT")
  set(labels simulated)
  set(cores 1)
  if(arg_REAL_CLOCK)
    set(labels real-clock)
    set(cores ${arg_REAL_CLOCK})
    if(TALLYRUN_SANITIZE)
      math(EXPR cores "(${cores} * 3 + 1) / 2")
    endif()
    if(NOT arg_SHARED_NETWORK)
      list(PREPEND arg_COMMAND ${PROJECT_SOURCE_DIR}/tools/own-network)
    endif()
  endif()
  if(arg_PROCESSES)
    list(APPEND labels processes)
  endif()
  add_test(NAME ${name} COMMAND ${arg_COMMAND} WORKING_DIRECTORY "${arg_WORKING_DIRECTORY}")
  set_tests_properties(${name} PROPERTIES LABELS "${labels}" PROCESSORS ${cores} TIMEOUT ${TALLYRUN_TEST_TIMEOUT}
    COST "${arg_COST}" ENVIRONMENT "${arg_ENVIRONMENT}")
endfunction()

# A slow test program runs as several tests, NAME.1 and so on, each with its share of the cases.
# Any further arguments are those of tallyrun_test.
function(tallyrun_sharded_tests name shards)
  foreach(shard RANGE 1 ${shards})
    math(EXPR index "${shard} - 1")
    set(test ${name})
    if(shards GREATER 1)
      set(test ${name}.${shard})
    endif()
    tallyrun_test(${test} COMMAND $<TARGET_FILE:${name}_test> WORKING_DIRECTORY ${PROJECT_SOURCE_DIR} COST ${shards}
      ENVIRONMENT GTEST_TOTAL_SHARDS=${shards} GTEST_SHARD_INDEX=${index} ${ARGN})
  endforeach()
endfunction()
