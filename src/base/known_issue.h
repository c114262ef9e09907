// For tests of the bugs that the README lists as known issues.
#pragma once

#include <gtest/gtest-spi.h>

// Wraps one EXPECT that says what should happen, and passes while that fails. Whoever mends the bug takes the
// wrapper away. Set the scene with ASSERT, so that a test which could not run fails like any other.
#define EXPECTED_TO_FAIL(expectation) EXPECT_NONFATAL_FAILURE(expectation, "")
