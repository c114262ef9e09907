#include "node/slate_file.h"

#include <gtest/gtest.h>

#include "ledger/keys.h"
#include "node/temporary_directory.h"

namespace tallyrun::node {
namespace {

class SlateFile : public testing::Test {
 protected:
  ~SlateFile() override { std::filesystem::remove(file); }

  const std::filesystem::path file = slate_file(ledger::new_network_id(), member_at(0));
};

TEST(ADirectory, IsAgedOnceItHasBeenGivenItsOldTime) {
  const TemporaryDirectory directory;
  EXPECT_FALSE(is_aged(directory.path()));
  last_write_time(directory.path(), last_write_time(directory.path()) - std::chrono::seconds{1});
  EXPECT_TRUE(is_aged(directory.path()));
}

TEST_F(SlateFile, HandsItsLastBytesToTheNextProcess) {
  {
    const custody::Slate first = open_slate(file).value();
    EXPECT_EQ(first.found, Bytes{});
    first.write(Bytes{1, 2, 3});
    first.write(Bytes{4});
  }
  EXPECT_EQ(open_slate(file).value().found, Bytes{4});
}

TEST_F(SlateFile, TakesAsMuchAsItPromisesAndThenLessAgain) {
  for (const std::size_t size : {custody::Slate::kBytesMax, 64UL, 63UL, 1UL}) {
    const Bytes bytes(size, static_cast<std::uint8_t>(size));
    open_slate(file).value().write(bytes);
    EXPECT_EQ(open_slate(file).value().found, bytes);
  }
}

// As by a backup of the whole machine, which puts the mark back together with the disk.
TEST_F(SlateFile, IsEmptyIfItIsACopy) {
  open_slate(file).value().write(Bytes{1});
  const std::filesystem::path backup = file.string() + ".backup";
  copy_file(file, backup);
  open_slate(file).value().write(Bytes{2});
  rename(backup, file);
  EXPECT_EQ(open_slate(file).value().found, Bytes{});
}

TEST_F(SlateFile, IsEmptyIfItWasRestoredInPlace) {
  open_slate(file).value().write(Bytes{1});
  last_write_time(file, last_write_time(file) - std::chrono::nanoseconds{1});
  EXPECT_EQ(open_slate(file).value().found, Bytes{});
}

TEST_F(SlateFile, ServesOneProcessAtATime) {
  const custody::Slate first = open_slate(file).value();
  EXPECT_FALSE(open_slate(file).ok());
}

TEST_F(SlateFile, IsNotBelievedIfOthersCouldHaveWrittenIt) {
  ASSERT_TRUE(open_slate(file).ok());
  permissions(file, std::filesystem::perms::others_write, std::filesystem::perm_options::add);
  EXPECT_FALSE(open_slate(file).ok());
}

}  // namespace
}  // namespace tallyrun::node
