#include "base/read.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/socket.h>
#include <unistd.h>

namespace tallyrun {
namespace {

TEST(Read, TakesNoErrorForTheEnd) {
  std::array<int, 2> ends{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
  ASSERT_EQ(::write(ends[1], "pay B 10", 8), 8);
  // Closing with something unread resets the other end.
  ASSERT_EQ(::write(ends[0], "?", 1), 1);
  ::close(ends[1]);
  EXPECT_FALSE(read_all(ends[0], "the socket").ok());
  ::close(ends[0]);
  EXPECT_FALSE(read_file("/").ok());
}

TEST(Read, StopsAtItsBound) { EXPECT_TRUE(absl::IsOutOfRange(read_file("/dev/zero", 1 << 20).status())); }

}  // namespace
}  // namespace tallyrun
