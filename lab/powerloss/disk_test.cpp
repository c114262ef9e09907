// The node here is a shell script: ordinary programs that know nothing of the library.
#include "lab/powerloss/disk.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>
#include <map>
#include <sstream>
#include <thread>

#include "lab/wan/process.h"

namespace tallyrun::lab::powerloss {
namespace {

namespace fs = std::filesystem;
using Files = std::map<std::string, std::string>;
using testing::ElementsAre;
using testing::IsEmpty;

std::string contents_of(const fs::path& path) {
  std::ostringstream text;
  text << std::ifstream{path}.rdbuf();
  return text.str();
}

class LabDisk : public testing::Test {
 protected:
  ~LabDisk() override {
    disk.reset();
    fs::remove_all(folder);
  }

  void start(Duration history = 0s, bool ignore_syncs = false) {
    disk = *Disk::create({{folder}, history, ignore_syncs}, [this](const DurableWrite& write) {
      std::string bytes(write.bytes.size(), '?');
      std::ifstream{write.contents}.seekg(write.bytes.begin).read(bytes.data(), bytes.size());
      durable.push_back(write.file.filename().string() + ":" + bytes);
    });
  }

  // `put FILE TEXT [OFFSET]` writes. `sync FILE` syncs a file, and `sync .` the folder.
  wan::Process spawn(const std::string& script) {
    const std::string put =
        "put() { printf $2 | dd of=$1 bs=99 seek=${3:-0} oflag=seek_bytes conv=notrunc status=none; }";
    return *wan::Process::spawn(
        {{"sh", "-ec", put + "; cd " + folder.string() + "; " + script}, disk->environment(), "/dev/stderr"});
  }

  void run(const std::string& script) {
    ASSERT_EQ(spawn(script).wait(), 0);
    disk->follow();
  }

  Files files() const {
    Files found;
    for (const auto& entry : fs::recursive_directory_iterator{folder}) {
      found[entry.path().lexically_relative(folder)] = entry.is_directory() ? "" : contents_of(entry);
    }
    return found;
  }

  Files after_power_loss() {
    EXPECT_EQ(disk->lose_power(), absl::OkStatus());
    return files();
  }

  const fs::path folder = testing::TempDir() + "lab-disk-" + std::to_string(::getpid());
  std::unique_ptr<Disk> disk;
  std::vector<std::string> durable;
};

TEST_F(LabDisk, MakesNothingDurableBeforeASlowSyncHasEnded) {
  start();
  run("put log old; sync log .");
  disk->set_sync_delay(1h);
  {
    wan::Process node = spawn("put log new; exec sync log");
    while (files().at("log") != "new") std::this_thread::sleep_for(10ms);
    std::this_thread::sleep_for(300ms);
    EXPECT_EQ(node.exit_code(), std::nullopt);
  }
  EXPECT_EQ(after_power_loss(), (Files{{"log", "old"}}));
  disk->set_sync_delay(0s);
  run("put log new; sync log");
  EXPECT_EQ(after_power_loss(), (Files{{"log", "new"}}));
}

TEST_F(LabDisk, LosesWhatWasWrittenAfterTheLastSync) {
  start();
  run("put log kept; sync log .; put log lost 4; put log X 1");
  EXPECT_EQ(files(), (Files{{"log", "kXptlost"}}));
  EXPECT_EQ(after_power_loss(), (Files{{"log", "kept"}}));
}

TEST_F(LabDisk, UndoesTruncationAndGrowth) {
  start();
  run("put a 12345; put b 678; put c 9; sync a b c .; truncate -s 2 a; : > b; fallocate -x -l 99 c.new; "
      "truncate -s 50 c");
  EXPECT_EQ(after_power_loss(), (Files{{"a", "12345"}, {"b", "678"}, {"c", "9"}}));
}

TEST_F(LabDisk, BringsBackOverwrittenZeros) {
  start();
  run("truncate -s 4 a; sync a .; put a xy 1");
  EXPECT_EQ(after_power_loss(), (Files{{"a", std::string(4, '\0')}}));
}

TEST_F(LabDisk, LosesASyncedFileWhoseFolderWasNotSynced) {
  start();
  run("put log text; sync log; mkdir inner; put inner/log text; sync inner/log inner");
  EXPECT_THAT(after_power_loss(), IsEmpty());
}

TEST_F(LabDisk, UndoesRenamesAndDeletions) {
  start();
  run("put state old; put log text; sync state log .; put next new; sync next; mv next state; rm log");
  EXPECT_EQ(files(), (Files{{"state", "new"}}));
  EXPECT_EQ(after_power_loss(), (Files{{"state", "old"}, {"log", "text"}}));
}

TEST_F(LabDisk, ARenameWithoutTheFilesSyncLeavesItEmpty) {
  start();
  run("put state old; sync state .; put next new; mv next state; sync .");
  EXPECT_EQ(after_power_loss(), (Files{{"state", ""}}));
}

TEST_F(LabDisk, ARestartSyncsNothing) {
  start();
  run("put a 1; put b 2; sync .");
  run("sync b");
  EXPECT_EQ(after_power_loss(), (Files{{"a", ""}, {"b", "2"}}));
}

TEST_F(LabDisk, KeepsNothingWhenSyncsAreIgnored) {
  start(0s, true);
  run("put log text; sync log .");
  EXPECT_THAT(durable, IsEmpty());
  EXPECT_THAT(after_power_loss(), IsEmpty());
}

TEST_F(LabDisk, ReportsAWriteOnceBothItAndItsNameAreSynced) {
  start();
  run("put log one; sync log");
  EXPECT_THAT(durable, IsEmpty());
  run("put log two 3; sync .");
  EXPECT_THAT(durable, ElementsAre("log:one"));
  run("sync -d log; rm log; sync .");
  EXPECT_THAT(durable, ElementsAre("log:one", "log:two"));
}

TEST_F(LabDisk, FreesADeletedFileOnceThatIsDurable) {
  start();
  run("put log text; sync log .; rm log");
  EXPECT_FALSE(fs::is_empty(folder.string() + ".undo"));
  run("sync .");
  EXPECT_TRUE(fs::is_empty(folder.string() + ".undo"));
}

TEST_F(LabDisk, RollsBackPastSyncsAndPowerLosses) {
  start(1h);
  run("put first 1; put state old; sync first state .; put first unsynced 1");
  const Instant moment = Instant::clock::now();
  run("put second 2; put state new; sync first second state; rm first; sync .; put third 3");
  EXPECT_EQ(after_power_loss(), (Files{{"second", "2"}, {"state", "new"}}));
  EXPECT_EQ(disk->roll_back(moment), absl::OkStatus());
  EXPECT_EQ(files(), (Files{{"first", "1"}, {"state", "old"}}));
}

TEST_F(LabDisk, RefusesToRollBackBeyondItsHistory) {
  start();
  const Instant moment = Instant::clock::now();
  run("put log text; sync log .");
  EXPECT_TRUE(absl::IsOutOfRange(disk->roll_back(moment)));
}

TEST_F(LabDisk, AWipeLeavesNothingToBringBack) {
  start();
  run("put a 1; put b 2; sync a b .; rm a");
  EXPECT_EQ(disk->wipe(), absl::OkStatus());
  EXPECT_THAT(after_power_loss(), IsEmpty());
}

TEST_F(LabDisk, KeepsExactlyWhatWasReportedWhenKilledInMidWrite) {
  start();
  run(": > log; sync .");
  for (int round = 0; round < 10; ++round) {
    const std::size_t wanted = durable.size() + 5;
    wan::Process node = spawn(
        "exec dd if=/dev/urandom of=log bs=1000 count=5000 oflag=append,dsync conv=notrunc status=none");
    while (durable.size() < wanted && !node.exit_code()) disk->follow();
    node.kill();

    const std::string survived = after_power_loss()["log"];
    std::string reported;
    for (const std::string& write : durable) reported += write.substr(std::size("log"));
    ASSERT_GE(durable.size(), wanted);
    ASSERT_TRUE(survived == reported);
  }
}

}  // namespace
}  // namespace tallyrun::lab::powerloss
