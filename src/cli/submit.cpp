#include <fmt/core.h>

#include <fstream>
#include <iostream>
#include <map>

#include "base/try.h"
#include "cli/target.h"
#include "clients/cpp/producer.h"
#include "ledger/hex.h"
#include "node/layout.h"

namespace tallyrun::cli {
namespace {

struct Options {
  Target target;
  std::filesystem::path key;
  std::vector<std::string> texts;
  std::vector<std::filesystem::path> files;
  bool lines = false;
  std::string wait = "saved";
  double timeout_seconds = 30;
  bool json = false;
};

std::string read_all(std::istream& input) { return {std::istreambuf_iterator<char>{input}, {}}; }

void for_each_payload(const Options& options, const std::function<void(std::string)>& use) {
  for (const std::string& text : options.texts) use(text);
  for (const std::filesystem::path& path : options.files) {
    std::ifstream file{path, std::ios::binary};
    use(read_all(file));
  }
  if (!options.texts.empty() || !options.files.empty()) return;
  if (!options.lines) return use(read_all(std::cin));
  for (std::string line; std::getline(std::cin, line);) {
    if (!line.empty()) use(line);
  }
}

void print(const ledger::Receipt& receipt, const std::string& origin, bool json) {
  const std::string digest = ledger::to_hex(receipt.digest);
  if (json) {
    fmt::print("{{\"origin\":{},\"incarnation\":\"{}\",\"sequence\":{},\"digest\":\"{}\"}}\n",
               index_of(receipt.origin), receipt.incarnation, receipt.sequence, digest);
  } else {
    fmt::print("saved as batch {} of {}, digest {}\n", receipt.sequence, origin, digest);
  }
  std::fflush(stdout);
}

absl::StatusOr<ledger::SigningKey> read_producer_key(const Options& options) {
  if (!options.key.empty()) return ledger::read_key_file(options.key);
  std::error_code ignored;
  const std::filesystem::path home = std::filesystem::canonical(options.target.config, ignored).parent_path();
  absl::StatusOr<ledger::SigningKey> key = ledger::read_key_file(node::producer_key_file(home));
  if (key.ok() && !home.empty()) return key;
  return absl::InvalidArgumentError("name the producer's key with --key");
}

absl::Status run_submit(const Options& options) {
  const absl::StatusOr<ledger::SigningKey> key = read_producer_key(options);
  TALLYRUN_TRY(key);
  const Duration timeout = from_seconds(options.timeout_seconds);
  const absl::StatusOr<client::Node> node = options.target.connect(timeout);
  TALLYRUN_TRY(node);
  const absl::StatusOr<v1::NodeStatus> status =
      options.target.await_status(*node, Instant::clock::now() + timeout);
  TALLYRUN_TRY(status);
  const auto producer = client::Producer::open(*node, *key, {.patience = timeout});
  TALLYRUN_TRY(producer);

  absl::Status outcome;
  ledger::Receipt last;
  std::size_t count = 0, reported = 0;
  const auto report = [&](const absl::StatusOr<ledger::Receipt>& receipt) {
    ++reported;
    if (!receipt.ok()) {
      fmt::print(stderr, "input {}: {}\n", reported, std::string{receipt.status().message()});
      return outcome.Update(absl::AbortedError("not every batch got a receipt"));
    }
    print(*receipt, status->member_name(), options.json);
    if (receipt->sequence > last.sequence) last = *receipt;
  };
  // A batch that is sent again is answered after later ones. Only its place says whose receipt a line is.
  std::map<std::size_t, absl::StatusOr<ledger::Receipt>> early;
  for_each_payload(options, [&](std::string payload) {
    (*producer)->submit(std::move(payload),
                        [&, number = count++](const absl::StatusOr<ledger::Receipt>& receipt) {
                          early.emplace(number, receipt);
                          while (const auto next = early.extract(reported)) report(next.mapped());
                        });
  });
  (*producer)->flush();
  if (!outcome.ok() || count == 0 || options.wait == "saved") return outcome;

  absl::Status spread =
      node->await(last, options.wait == "all" ? v1::LEVEL_DELIVERED_TO_ALL : v1::LEVEL_HELD_BY_MAJORITY);
  if (!absl::IsDeadlineExceeded(spread)) return spread;
  return absl::DeadlineExceededError(
      "saved, but not yet spread that far; `tallyrun status` shows who is behind");
}

}  // namespace

void add_submit(Commands& commands) {
  auto [command, options] = commands.add("submit", "Sign batches and have a node save them", run_submit);
  command.add_option("text", options.texts, "One batch each; without any, standard input is one batch");
  command.add_option("--file", options.files, "A file that is one batch")->check(CLI::ExistingFile);
  command.add_flag("--lines", options.lines, "Each line of standard input is one batch");
  command.add_option("--key", options.key,
                     "The producer's key; with --config, that of `init` or `up` is found");
  command.add_option("--wait", options.wait, "Also wait until a majority, or all, hold the batches")
      ->check(CLI::IsMember({"saved", "majority", "all"}));
  command
      .add_option("--timeout", options.timeout_seconds,
                  "Seconds to keep offering a refused batch, and to wait")
      ->check(CLI::Range(0.001, 86400.0))
      ->capture_default_str();
  command.add_flag("--json", options.json, "One JSON object for each receipt");
  options.target.add_flags(command);
}

}  // namespace tallyrun::cli
