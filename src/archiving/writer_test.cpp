#include "archiving/writer.h"

#include "node/temporary_directory.h"
#include "store/test_streams.h"

namespace tallyrun::archiving {
namespace {

using store::kPeer;

class AnArchivesWriter : public testing::Test {
 protected:
  Writer open() const { return Writer::open(folder.path(), store::kNetwork).value(); }

  void copy(Writer& writer, std::size_t first_height, std::size_t last_height) {
    while (stream.blocks.size() < last_height) stream.grow(1, 1000);
    ASSERT_OK(writer.skip_to(kPeer, stream.tips[first_height - 1]));
    for (std::size_t height = first_height; height <= last_height; ++height)
      ASSERT_OK(writer.append(kPeer, stream.blocks[height - 1].bytes));
  }

  node::TemporaryDirectory folder;
  store::TestStream stream{kPeer};
};

TEST_F(AnArchivesWriter, KeepsWhatItHasAppendedBeforeAGap) {
  Writer writer = open();
  copy(writer, 1, 2);
  copy(writer, 4, 4);
  EXPECT_EQ(read_index(folder.path()).value().streams.at(kPeer).back().end.tip, stream.tips[2]);
}

TEST_F(AnArchivesWriter, TellsAnEarlierTipOfItsOwnFromOneOfAnotherHistory) {
  Writer writer = open();
  copy(writer, 1, 4);
  for (const ledger::Tip& tip : stream.tips) EXPECT_FALSE(writer.contradicts(kPeer, tip));
  for (const std::size_t payload_bytes : {1000, 500}) {
    stream.rewind(1);
    stream.grow(1, payload_bytes);
    EXPECT_TRUE(writer.contradicts(kPeer, stream.tips.back()));
  }
}

TEST_F(AnArchivesWriter, TellsThemApartInAnEarlierFileAndBeforeAGap) {
  stream.tips.front().offset = (256 << 20) - 3000;  // so the third block is the file's last
  Writer writer = open();
  for (const auto& [first_height, last_height] : {std::pair{1, 3}, {4, 5}, {7, 8}}) {
    copy(writer, first_height, last_height);
    for (ledger::Tip tip : stream.tips) {
      EXPECT_FALSE(writer.contradicts(kPeer, tip)) << tip.height;
      tip.hash.front() ^= 1;
      EXPECT_TRUE(writer.contradicts(kPeer, tip)) << tip.height;
    }
  }
  ledger::Tip within_a_block = stream.tips[2];
  within_a_block.offset = 256 << 20;
  EXPECT_TRUE(writer.contradicts(kPeer, within_a_block));
}

TEST_F(AnArchivesWriter, GivesTwoOfAnEarlierReleaseDifferentMarksThoughTheyHaveOnePath) {
  std::set<std::uint64_t> marks;
  for (int count = 0; count < 2; ++count) {
    stream.grow();
    const Place end{stream.tips.back()};
    ASSERT_OK(write_index(folder.path(), {store::kNetwork, {{kPeer, {Index::Part{end, end}}}}}));
    marks.insert(open().mark());
  }
  EXPECT_EQ(marks.size(), 2);
}

TEST_F(AnArchivesWriter, LeavesNothingOfAKilledRunInAFullFile) {
  stream.tips.front().offset = (256 << 20) - 3000;  // so the third block is the file's last
  for (const std::size_t first_height : {1, 3}) {
    Writer writer = open();
    copy(writer, first_height, 4);
  }
  EXPECT_EQ(std::filesystem::file_size(blocks_file(folder.path(), kPeer, 0)), stream.blocks[2].bytes.size());
}

}  // namespace
}  // namespace tallyrun::archiving
