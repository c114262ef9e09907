#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "absl/strings/ascii.h"
#include "absl/strings/escaping.h"
#include "absl/strings/numbers.h"
#include "absl/strings/strip.h"
#include "api/wording.h"
#include "base/try.h"
#include "cli/target.h"
#include "clients/cpp/subscriber.h"

namespace tallyrun::cli {
namespace {

constexpr std::size_t kPreviewBytes = 80;

struct Options {
  Target target;
  std::vector<std::string> origins;
  std::string from = "oldest";
  std::string consumer;
  std::uint64_t count = UINT64_MAX;
  bool json = false, raw = false;
};

void print(const Options& options, const v1::NodeStatus& status, const v1::Run& run, int index) {
  const v1::Batch& batch = run.batches(index);
  const std::string& payload = batch.payload();
  const std::uint64_t sequence = run.first_sequence() + index;
  if (options.raw) {
    fmt::print("{}\n", payload);
  } else if (options.json) {
    fmt::print(
        "{{\"origin\":{},\"sequence\":{},\"producer\":{},\"producer_sequence\":{},\"payload_base64\":\"{}\"}}"
        "\n",
        run.origin(), sequence, batch.producer(), batch.producer_sequence(), absl::Base64Escape(payload));
  } else {
    fmt::print("{:<12} {:>8} {:>8}  {}{}\n", api::member_name(status, run.origin()), sequence,
               api::bytes_text(static_cast<double>(payload.size())),
               absl::CHexEscape(payload.substr(0, kPreviewBytes)),
               payload.size() > kPreviewBytes ? "..." : "");
  }
}

std::string name_of(v1::StreamFault::Kind kind) {
  return absl::AsciiStrToLower(absl::StripPrefix(v1::StreamFault::Kind_Name(kind), "KIND_"));
}

void print(const Options& options, const v1::NodeStatus& status, const v1::StreamFault& fault) {
  if (options.json) {
    const nlohmann::json line{
        {"origin", fault.origin()}, {"fault", name_of(fault.kind())}, {"message", fault.message()}};
    fmt::print("{}\n", line.dump());
  }
  std::fflush(stdout);
  fmt::print(stderr, "tallyrun: FAULT in the stream of {}: {}\n", api::member_name(status, fault.origin()),
             fault.message());
}

absl::StatusOr<v1::SubscribeRequest> request_for(const Options& options, const v1::NodeStatus& status) {
  v1::SubscribeRequest request;
  std::vector<std::string> names;
  // A number is left to the node, which may yet have to fetch the roster that has it.
  for (const std::string& origin : options.origins) {
    std::uint32_t number = 0;
    absl::SimpleAtoi(origin, &number) ? request.add_origins(number) : names.push_back(origin);
  }
  const absl::StatusOr<std::vector<MemberId>> origins = find_members(status, names);
  TALLYRUN_TRY(origins);
  for (const MemberId origin : *origins) request.add_origins(index_of(origin));
  request.set_consumer(options.consumer);
  if (options.from == "oldest") request.set_start(v1::SubscribeRequest::START_OLDEST);
  if (options.from == "new") request.set_start(v1::SubscribeRequest::START_NEW);
  return request;
}

absl::Status run_tail(const Options& options) {
  const absl::StatusOr<client::Node> node = options.target.connect();
  TALLYRUN_TRY(node);
  const absl::StatusOr<v1::NodeStatus> status = options.target.await_status(*node, kNever);
  TALLYRUN_TRY(status);
  const absl::StatusOr<v1::SubscribeRequest> request = request_for(options, *status);
  TALLYRUN_TRY(request);

  absl::Status outcome;
  client::Subscriber subscriber{*node, *request, [&](const v1::StreamFault& fault) {
                                  print(options, *status, fault);
                                  outcome = absl::DataLossError("not every stream could be read; see above");
                                }};
  ledger::Cursor uncommitted;
  for (std::uint64_t left = options.count; left > 0;) {
    const absl::StatusOr<v1::SubscribeResponse> response = subscriber.next();
    TALLYRUN_TRY(response);
    for (const v1::Run& run : response->runs()) {
      for (int index = 0; index < run.batches_size() && left > 0; ++index, --left) {
        print(options, *status, run, index);
        uncommitted.positions[member_at(run.origin())] = {run.first_sequence() + index + 1, run.mark()};
      }
    }
    if (std::fflush(stdout) != 0) return absl::UnavailableError("cannot write to standard output");
    if (options.consumer.empty()) continue;
    // If the node is away just now, the next commit makes up for this one.
    absl::Status committed = node->commit(options.consumer, uncommitted);
    if (committed.ok()) uncommitted = {};
    if (left == 0) outcome.Update(committed);
  }
  return outcome;
}

}  // namespace

void add_tail(Commands& commands) {
  auto [command, options] = commands.add("tail", "Print batches as a node delivers them", run_tail);
  command.add_option("--origin", options.origins, "Only these members' streams, by name or number");
  command.add_option("--from", options.from, "Where to begin")
      ->check(CLI::IsMember({"beginning", "oldest", "new"}))
      ->capture_default_str();
  command.add_option("--consumer", options.consumer,
                     "Go on where this name stopped, and commit what is printed; holds back trimming");
  command.add_option("-n,--count", options.count, "Stop after this many batches");
  CLI::Option* json = command.add_flag("--json", options.json, "One JSON object for each batch");
  command.add_flag("--raw", options.raw, "Only the payloads, each followed by a newline")->excludes(json);
  options.target.add_flags(command);
  command.footer(
      "A stream that cannot be read on is reported on standard error, and the others go on. The exit status "
      "is then 1.");
}

}  // namespace tallyrun::cli
