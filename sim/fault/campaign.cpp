#include "sim/fault/campaign.h"

#include <absl/strings/str_split.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>

namespace tallyrun::sim::fault {
namespace {

// A report must fit the pipe, since the parent reads it only after the child has ended.
constexpr std::size_t kFailureBytesMax = 2000;
// No sanitizer ends a process with this.
constexpr int kStuckExitCode = 124;

struct Child {
  std::uint64_t seed = 0;
  int report = -1;
};

// A report is the failure, a zero byte, and a zero byte after each thing tallied.
[[noreturn]] void report_and_exit(const Verdict& verdict, int pipe) {
  std::string report = verdict.failure.substr(0, kFailureBytesMax) + '\0';
  for (const auto& [what, count] : verdict.tally) report += what + '\0';
  std::_Exit(::write(pipe, report.data(), report.size()) == std::ssize(report) ? 0 : 1);
}

// Ends the process once it has used `period` of processor time without beginning an event.
void watch_for_loops(Duration period) {
  std::signal(SIGVTALRM, [](int) {
    if (!Timeline::has_stepped.exchange(false)) std::_Exit(kStuckExitCode);
  });
  const timeval interval{period / 1s, period % 1s / 1us};
  const itimerval timer{interval, interval};
  TALLYRUN_CHECK(::setitimer(ITIMER_VIRTUAL, &timer, nullptr) == 0);
}

std::pair<pid_t, Child> start(std::uint64_t seed, Duration event_time_max,
                              const std::function<Verdict(std::uint64_t)>& simulate) {
  std::array<int, 2> ends{};
  TALLYRUN_CHECK(::pipe(ends.data()) == 0);
  std::fflush(stdout);
  const pid_t process = ::fork();
  TALLYRUN_CHECK(process >= 0);
  if (process == 0) {
    watch_for_loops(event_time_max);
    report_and_exit(simulate(seed), ends[1]);
  }
  ::close(ends[1]);
  return {process, {seed, ends[0]}};
}

std::string read_and_close(int pipe) {
  std::string text;
  std::array<char, 4096> buffer;
  for (ssize_t count = 0; (count = ::read(pipe, buffer.data(), buffer.size())) > 0;) {
    text.append(buffer.data(), count);
  }
  ::close(pipe);
  return text;
}

void conclude(const Child& child, int status, std::span<const KnownFailure> known, Summary& summary) {
  const std::vector<std::string> parts = absl::StrSplit(read_and_close(child.report), '\0');
  std::string failure = parts.front();
  if (WIFSIGNALED(status)) {
    failure = fmt::format("no crash: {}", ::strsignal(WTERMSIG(status)));
  } else if (WEXITSTATUS(status) == kStuckExitCode) {
    failure = "no spinning: an event never ends";
  } else if (status != 0) {
    failure = fmt::format("no crash: exit code {}", WEXITSTATUS(status));
  }
  for (std::size_t part = 1; part + 1 < parts.size(); ++part) ++summary.seeds_reaching[parts[part]];
  if (const auto expected = std::ranges::find(known, child.seed, &KnownFailure::seed);
      expected != known.end()) {
    if (failure.starts_with(expected->failure)) return void(++summary.failed_as_known);
    failure = fmt::format("known_failures.cpp: it is listed for {}, but {}", expected->bug,
                          failure.empty() ? "passes" : "breaks " + failure);
  }
  if (failure.empty()) {
    ++summary.passed;
  } else {
    fmt::print("seed {} breaks {}\n", child.seed, failure);
    summary.failures[child.seed] = failure;
  }
}

Duration to_duration(const timeval& time) { return time.tv_sec * 1s + time.tv_usec * 1us; }

}  // namespace

Summary conduct(const Campaign& campaign, const std::function<Verdict(std::uint64_t seed)>& simulate) {
  Summary summary;
  std::map<pid_t, Child> children;
  for (std::uint64_t seed = campaign.first_seed;;) {
    while (children.size() < campaign.processes && seed <= campaign.last_seed &&
           summary.failures.size() < campaign.failures_max) {
      children.insert(start(seed++, campaign.event_time_max, simulate));
    }
    if (children.empty()) return summary;
    int status = 0;
    rusage usage{};
    const auto ended = children.extract(::wait4(-1, &status, 0, &usage));
    if (!ended) continue;
    summary.processor_time += to_duration(usage.ru_utime) + to_duration(usage.ru_stime);
    conclude(ended.mapped(), status, campaign.known, summary);
  }
}

}  // namespace tallyrun::sim::fault
