// For tests that disturb four nodes while clients keep them busy. Every answer is checked afterwards.
#pragma once

#include <gmock/gmock.h>

#include "tests/load.h"

namespace tallyrun::tests {

class UnderLoad : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(network_.start_all());
    ASSERT_TRUE(load_.emplace(network_).flows());
  }
  void TearDown() override {
    if (!HasFatalFailure()) load_->finish_and_check();
  }

  Network network_{4};
  std::optional<Load> load_;
};

}  // namespace tallyrun::tests
