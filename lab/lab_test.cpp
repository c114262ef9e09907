// The whole lab, with real nodes. These tests check answers, never timings.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/time.h"
#include "lab/history/file.h"
#include "lab/judge/fates.h"
#include "lab/judge/judge.h"
#include "lab/wan/process.h"
#include "net/free_ports.h"

namespace tallyrun::lab {
namespace {

namespace fs = std::filesystem;
using Words = std::vector<std::string>;
using testing::HasSubstr;

std::string text_of(const fs::path& file) {
  std::ifstream stream{file};
  std::ostringstream text;
  text << stream.rdbuf();
  return text.str();
}

// Of the batches that fell due after one moment, and had their receipt before another.
std::ptrdiff_t saved_between(const SiteHistory& site, Duration due, Duration answered = Duration::max()) {
  return std::ranges::count_if(site.offers, [&](const Offer& offer) {
    return offer.outcome == Outcome::kSaved && offer.due >= due && offer.answer.at <= answered;
  });
}

class Lab : public testing::Test {
 protected:
  Lab() {
    std::string name = "/var/tmp/tallyrun-test-XXXXXX";
    folder = ::mkdtemp(name.data());
    fs::create_directory(disk());
  }
  ~Lab() override { fs::remove_all(folder); }

  fs::path disk() const { return folder / "disk"; }
  std::string output() const { return text_of(folder / "output"); }
  nlohmann::json report() const { return nlohmann::json::parse(text_of(folder / "report.json")); }
  History history() const { return read_history(folder / "history").value(); }

  wan::Process start(const char* program, Words words) const {
    return start(program, std::move(words), folder / "output");
  }
  static wan::Process start(const char* program, Words words, const fs::path& output) {
    words.insert(words.begin(), fs::read_symlink("/proc/self/exe").parent_path() / "../bin" / program);
    return *wan::Process::spawn({.arguments = words, .output = output});
  }
  wan::Process start_run(Words words) const {
    words.insert(words.begin(), {"run", "--directory", disk(), "--json", folder / "report.json"});
    return start("tallyrun-lab", words);
  }
  // Eight sites without events. Returns once the load is running.
  wan::Process start_long_run(Words words) const {
    words.insert(words.begin(), {"scenarios/eight.toml", "--scale=0.1"});
    wan::Process lab = start_run(words);
    while (output().find(" saved ") == std::string::npos && !lab.exit_code())
      std::this_thread::sleep_for(50ms);
    return lab;
  }
  // Those whose command line names a configuration in this test's folder.
  std::vector<pid_t> nodes() const {
    std::vector<pid_t> found;
    for (const fs::directory_entry& entry : fs::directory_iterator{"/proc"}) {
      const bool ours = text_of(entry.path() / "cmdline").find(disk() / "tallyrun-lab-") != std::string::npos;
      if (ours) found.push_back(std::stoi(entry.path().filename()));
    }
    return found;
  }

  fs::path folder;
};

TEST_F(Lab, FindsNoViolationOnEightSaturatedSitesNorInTheirSavedHistory) {
  ASSERT_EQ(
      start_run({"scenarios/eight.toml", "--saves-between=126", "--history", folder / "history"}).wait(), 0)
      << output();
  const nlohmann::json first = report();
  const History played = history();
  for (const SiteHistory& site : played.sites)
    EXPECT_GT(saved_between(site, scenario_of(played.setup)->warmup), 1000 / 8);
  EXPECT_GT(first["refused"], 0);
  EXPECT_EQ(first["disks_watched"], 8);
  EXPECT_TRUE(fs::is_empty(disk()));

  fs::remove(folder / "report.json");
  EXPECT_EQ(start("tallyrun-lab", {"check", folder / "history", "--json", folder / "report.json"}).wait(), 0);
  EXPECT_EQ(report(), first);
}

TEST_F(Lab, FindsNoViolationUnderEveryKindOfEvent) {
  ASSERT_EQ(
      start_run({"lab/short-faults.toml", "--saves-between=17", "--history", folder / "history"}).wait(), 0)
      << output();
  const History played = history();
  for (const SiteHistory& site : played.sites)
    EXPECT_GT(saved_between(site, played.events.front().begin, played.events.back().begin), 100) << output();
}

TEST_F(Lab, SavesAtEverySiteAfterEveryKindOfEvent) {
  ASSERT_EQ(
      start_run({"lab/short-faults.toml", "--saves-afterwards=101", "--history", folder / "history"}).wait(),
      0)
      << output();
  const History played = history();
  for (const SiteHistory& site : played.sites)
    EXPECT_GT(saved_between(site, scenario_of(played.setup)->load_end()), 100) << output();
}

TEST_F(Lab, BlamesANodeThatAnEventWaitsForInVain) {
  EXPECT_EQ(start_run({"lab/short-rough.toml", "--saves-between=100000", "--drain=1"}).wait(), 1);
  EXPECT_THAT(output(), HasSubstr("did not save between two events"));
}

TEST_F(Lab, FindsNoViolationInCommitsOrCertificatesUnderEveryKindOfEvent) {
  ASSERT_EQ(start_run({"lab/short-faults.toml", "--tentative", "--certificates", "--saves-afterwards=101",
                       "--history", folder / "history"})
                .wait(),
            0)
      << output();
  const nlohmann::json scores = report();
  EXPECT_GT(scores.at("certificates_checked"), 10);
  for (const char* key :
       {"tentative_p99_ms", "certificate_p99_ms", "resume_s", "disk_peak_mb", "core_s_per_gb"})
    EXPECT_TRUE(scores.contains(key)) << key;

  // Another batch's, one with a changed signature, and none at all.
  History played = history();
  std::deque<Certification>& answers = played.sites[0].certifications;
  std::erase_if(answers, [](const Certification& answer) { return answer.at == kNotYet; });
  ASSERT_GE(answers.size(), 3);
  answers[0].certificate = answers[1].certificate;
  ++answers[1].certificate.back();
  answers[2].certificate.clear();
  EXPECT_THAT(judge(played).value().violations.by_kind,
              testing::ElementsAre(testing::Pair("bad_certificate", 3)));
}

TEST_F(Lab, StartsColdAndPlaysALongerPathAndASlowDisk) {
  ASSERT_EQ(start_run({"lab/short-rough.toml", "--saves-between=28", "--history", folder / "history"}).wait(),
            0)
      << output();
  const History played = history();
  const scenario::Scenario scenario = scenario_of(played.setup).value();
  const Fates fates{scenario, played};
  // Neither delay can be beaten, however fast the machine.
  const auto is_far = [](const Fate& fate) {
    return fate.saved() && fate.delivered - fate.offer->due > 500ms;
  };
  const auto is_slow = [](const Fate& fate) {
    return fate.saved() && fate.saved_at() - fate.offer->sent >= 3s;
  };
  EXPECT_GT(std::ranges::count_if(fates.of(0), is_far), 0) << output();
  EXPECT_GE(std::ranges::count_if(fates.of(1), is_slow), 28) << output();
  const nlohmann::json scores = report();
  for (const char* key :
       {"ramp_s", "recovery_s", "catch_up_s", "worst_window_p99_ms", "saved_size_ratio", "idle_cores",
        "all_nodes_cores", "stolen_cores", "others_cores", "signature_checks_per_s", "memory_copy_gb_s"})
    EXPECT_TRUE(scores.contains(key)) << key;
}

TEST_F(Lab, SharesLinksWithTcpAndCongestsAPath) {
  const Words words{"scenarios/eight.toml", "--scale=0.1",      "--warmup=1",          "--measure=4",
                    "--tcp-uplink=0",       "--tcp-downlink=1", "--limit-path=0,1,0.5"};
  ASSERT_EQ(start_run(words).wait(), 0) << output();
  const nlohmann::json meters = report()["unjudged"]["interference"];
  ASSERT_EQ(meters.size(), 3U);
  for (const nlohmann::json& meter : meters) EXPECT_GT(meter["mean_mbit"], 0) << meter;
}

TEST_F(Lab, ConfinesTheNodesToOneCoreAndReleasesThem) {
  const Words words{"scenarios/eight.toml", "--scale=0.1", "--warmup=1", "--measure=6", "--confine=1,1,3"};
  ASSERT_EQ(start_run(words).wait(), 0) << output();
  const std::vector<std::vector<int>> cores = report()["unjudged"]["lab"]["cores_of_nodes"];
  ASSERT_THAT(cores, testing::Each(testing::SizeIs(8)));
  EXPECT_THAT(cores, testing::ElementsAre(testing::Each(testing::Gt(1)), testing::Each(1), cores.at(0)));
}

TEST_F(Lab, CatchesNodesThatDoNotSync) {
  EXPECT_EQ(start_run({"scenarios/eight.toml", "--scale=0.1", "--warmup=1", "--measure=2", "--ignore-syncs",
                       "--saves-afterwards=1"})
                .wait(),
            1);
  EXPECT_THAT(output(), HasSubstr("seen_before_durable"));
}

TEST_F(Lab, CatchesANodeThatDiesAndOneThatHangs) {
  wan::Process lab = start_long_run({"--warmup=1", "--measure=60", "--patience=10"});
  const std::vector<pid_t> running = nodes();
  ASSERT_EQ(running.size(), 8) << output();
  ::kill(running[1], SIGKILL);
  ::kill(running[2], SIGSTOP);
  EXPECT_EQ(lab.wait(), 1);
  EXPECT_THAT(output(), HasSubstr("died"));
  EXPECT_THAT(output(), HasSubstr("hung"));
}

TEST_F(Lab, LeavesNothingBehindWhenInterruptedOrKilled) {
  for (const int number : {SIGINT, SIGKILL}) {
    fs::remove(folder / "output");
    wan::Process lab = start_long_run({"--measure=600"});
    ASSERT_EQ(nodes().size(), 8) << output();
    lab.signal(number);
    EXPECT_NE(lab.wait(), 0);
    for (int wait = 0; wait < 1200 && !(nodes().empty() && fs::is_empty(disk())); ++wait)
      std::this_thread::sleep_for(100ms);
    EXPECT_THAT(nodes(), testing::IsEmpty());
    EXPECT_TRUE(fs::is_empty(disk()));
  }
}

TEST_F(Lab, RefusesAScenarioThatWouldFillTheDisk) {
  EXPECT_EQ(start_run({"scenarios/eight.toml", "--scale", "1e7"}).wait(), 2);
  EXPECT_THAT(output(), HasSubstr("GB free"));
}

TEST_F(Lab, HasOneRealMemberDeliverRelayServeAndTrimAmongStandIns) {
  const Words words{"member-on-disk",
                    "--members=8",
                    "--in=20",
                    "--out=80",
                    "--catching-up=2",
                    "--warmup=2",
                    "--measure=20",
                    "--until-sampled",
                    "--retention=4",
                    "--own=1",
                    "--link=1000",
                    "--coalesced=4",
                    "--block-batches=3",
                    "--batch-most=200000",
                    "--directory",
                    disk(),
                    "--json",
                    folder / "report.json"};
  ASSERT_EQ(start("tallyrun-lab", words).wait(), 0) << output();
  const nlohmann::json figures = report();
  for (const char* key :
       {"in_mb_s", "saved_mb_s", "own_blocks_below_floor", "relayed_share", "catching_up_mb_s",
        "below_floors_mb", "delivery_p99_ms", "relay_p99_ms", "node_cores"})
    EXPECT_GT(figures.at(key), 0) << key;
  EXPECT_TRUE(fs::is_empty(disk()));
}

TEST_F(Lab, ReadsEveryStreamOfOneRealMemberOnceThroughSeveralSubscriptions) {
  const Words words{
      "member",      "--members=8",         "--subscriptions=3", "--in=20",         "--out=80",    "--own=1",
      "--link=1000", "--warmup=1",          "--measure=3",       "--until-sampled", "--directory", disk(),
      "--json",      folder / "report.json"};
  ASSERT_EQ(start("tallyrun-lab", words).wait(), 0) << output();
  EXPECT_GT(report().at("delivery_p99_ms"), 0);
}

TEST_F(Lab, ReadsEveryStreamOfOneRealMemberOnceThroughTheLibrary) {
  const Words words{"member",      "--members=8", "--library",   "--in=20",         "--out=80",    "--own=1",
                    "--link=1000", "--warmup=1",  "--measure=3", "--until-sampled", "--directory", disk()};
  ASSERT_EQ(start("tallyrun-lab", words).wait(), 0) << output();
}

int first_of_free_ports(int count) {
  while (true) {
    const std::vector<std::uint16_t> ports = net::find_free_ports(count).value();
    if (ports.back() - ports.front() == count - 1) return ports.front();
  }
}

TEST_F(Lab, DrivesNodesThatItDidNotStartAndJoinsTheirHistories) {
  const std::string scenario = folder / "three.toml", network = folder / "network";
  std::ofstream{scenario}
      << "name = 'three'\nseed = 1\nwarmup_s = 1\nmeasure_s = 6\n"
         "network = {regions = ['here'], rtt_ms = [[20]]}\nload = {batch_bytes = [512, 4096]}\n"
         "sites = [{count = 3, region = 'here', uplink_mbit = 50, downlink_mbit = 50, offered_mb_s = 0.1}]\n";
  const int first_port = first_of_free_ports(10);
  const std::string port = std::to_string(first_port), clock = fmt::format("127.0.0.1:{}", first_port + 9);
  const Words layout{"layout", scenario, "--network", network, "--hosts", "127.0.0.1", "--port", port};
  ASSERT_EQ(start("tallyrun-lab", layout).wait(), 0) << output();
  const auto start_node = [&](int site) {
    return start("tallyrun", {"node", "--config", fmt::format("{}/site{}/node.toml", network, site)});
  };
  const wan::Process teller = start("tallyrun-lab", {"clock", "--listen", clock});
  std::array running{start_node(0), start_node(1), start_node(2)};

  // Machines that share nothing can only make an appointment. It leaves a slow one time to start a driver.
  const auto begin = std::chrono::ceil<std::chrono::seconds>(std::chrono::system_clock::now() + 20s);
  const auto drive = [&](const char* sites) {
    return start("tallyrun-lab", {"drive", scenario, "--network", network, "--sites", sites, "--history",
                                  folder / sites, "--start", std::to_string(begin.time_since_epoch().count()),
                                  "--patience=30", "--saves-afterwards=102", "--clock", clock});
  };
  std::array drivers{drive("0,1"), drive("2")};
  std::this_thread::sleep_until(begin + 3s);
  // It dies only once it has saved so many under the load, or with the first half of what is owed afterwards.
  const Words tail{"tail", "--config", network + "/site2/node.toml", "--origin=site2", "--count=51"};
  ASSERT_EQ(start("tallyrun", tail, folder / "tail").wait(), 0) << text_of(folder / "tail");
  running[2].kill();
  running[2] = start_node(2);
  std::ofstream{folder / "faults"} << "[[events]]\ndo = 'kill'\nsites = [2]\nat_s = 1.9\nfor_s = "
                                   << to_seconds(std::chrono::system_clock::now() - begin - 2800ms);
  for (wan::Process& driver : drivers) ASSERT_EQ(driver.wait(), 0) << output();

  EXPECT_EQ(start("tallyrun-lab", {"check", folder / "0,1"}).wait(), 2);
  const Words check{"check",           folder / "0,1", folder / "2",          "--faults",
                    folder / "faults", "--json",       folder / "report.json"};
  ASSERT_EQ(start("tallyrun-lab", check).wait(), 0) << output();
  EXPECT_GT(saved_between(read_history(folder / "2")->sites[2], 7s), 101);
  EXPECT_GT(report()["clock_error_ms"], 0);
  EXPECT_EQ(report()["events"].size(), 1);
}

}  // namespace
}  // namespace tallyrun::lab
