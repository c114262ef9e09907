#include "base/lazy_bytes.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <thread>

namespace tallyrun {
namespace {

LazyBytes lazy_copy_of(const std::shared_ptr<const std::string>& text) {
  return {text->size(), [text](std::uint8_t* to, const auto&) { std::ranges::copy(*text, to); }};
}

TEST(LazyBytes, HoldsItsSourceUntilItHasKeptTheBytes) {
  const auto source = std::make_shared<const std::string>("payments");
  const LazyBytes bytes = lazy_copy_of(source);
  Bytes scratch(bytes.size());
  bytes.write_to(scratch.data());
  EXPECT_EQ(as_text(scratch), *source);
  EXPECT_EQ(source.use_count(), 2);
  EXPECT_EQ(as_text(bytes.view()), *source);
  EXPECT_EQ(source.use_count(), 1);
}

TEST(LazyBytes, GivesEveryThreadTheSameBytes) {
  const auto source = std::make_shared<const std::string>(1 << 20, 'x');
  const LazyBytes bytes = lazy_copy_of(source);
  std::vector<const std::uint8_t*> places(4);
  std::vector<std::jthread> threads;
  for (const std::uint8_t*& place : places) {
    threads.emplace_back([&, bytes] {
      Bytes scratch(bytes.size());
      bytes.write_to(scratch.data());
      EXPECT_TRUE(as_text(scratch) == *source && as_text(bytes.view()) == *source);
      place = bytes.view().data();
    });
  }
  threads.clear();
  EXPECT_EQ(std::ranges::count(places, bytes.view().data()), places.size());
}

}  // namespace
}  // namespace tallyrun
