#include "api/wording.h"
#include "base/try.h"
#include "cli/batch_format.h"
#include "cli/certificate_file.h"
#include "cli/exit_status.h"
#include "cli/hand_over.h"
#include "cli/put.h"
#include "cli/target.h"
#include "clients/cpp/cut_reader.h"

namespace tallyrun::cli {
namespace {

constexpr int kExitNotYet = 2;

struct Options {
  Target target;
  double timeout_seconds = 30;
  std::string cut;
  std::vector<std::string> earlier_cuts;
  std::string seed, origin;
  ledger::Sequence sequence = 0;
  BatchFormat format;
};

struct Connection {
  client::Node node;
  v1::NodeStatus status;
};

absl::Status print_line(const auto& message) {
  if (message.ok()) put("{}", to_json_line(*message));
  return message.status();
}

absl::Status get(const Options&, const Connection& to, const v1::Certificate&) {
  return print_line(to.node.cut());
}

absl::Status holds(const Options&, const Connection& to, const v1::Certificate& cut) {
  const absl::StatusOr<v1::HoldsCutResponse> answer = to.node.holds(cut);
  TALLYRUN_TRY(answer);
  if (answer->held()) {
    put("{} holds this cut\n", to.status.member_name());
    return absl::OkStatus();
  }
  std::vector<std::string> names;
  for (const std::uint32_t origin : answer->missing()) names.push_back(api::member_name(to.status, origin));
  return with_exit_status(
      kExitNotYet, absl::NotFoundError(fmt::format("{} still lacks batches of {}", to.status.member_name(),
                                                   api::list_text(names))));
}

absl::StatusOr<ledger::Cursor> start_after(const std::vector<std::string>& files, const client::Node& node) {
  absl::StatusOr<ledger::Cursor> start = ledger::Cursor{};
  for (const std::string& file : files) {
    const absl::StatusOr<v1::CertifiedReceipt> earlier = read_certificate_file(file);
    TALLYRUN_TRY(earlier);
    // Only to refuse a false one: what it covers may well be trimmed.
    const absl::Status verdict = node.holds(earlier->certificate()).status();
    if (!verdict.ok() && !absl::IsOutOfRange(verdict))
      return absl::Status{verdict.code(), fmt::format("{}: {}", file, std::string{verdict.message()})};
    TALLYRUN_TRY(start = client::cursor_after(earlier->certificate(), *start));
  }
  return start;
}

absl::Status read(const Options& options, const Connection& to, const v1::Certificate& cut) {
  const absl::StatusOr<ledger::Cursor> start = start_after(options.earlier_cuts, to.node);
  TALLYRUN_TRY(start);
  client::CutReader reader{to.node, cut, *start, options.seed};
  absl::Status outcome;
  while (true) {
    const absl::StatusOr<v1::ReadCutResponse> response = reader.next();
    TALLYRUN_TRY(response);
    if (response->runs().empty()) return outcome;
    for (const v1::Run& run : response->runs()) {
      for (int index = 0; index < run.batches_size(); ++index) {
        std::string lines;
        TALLYRUN_TRY(
            options.format.for_each_line(to.status, run, index, outcome, [&](const std::string& line, bool) {
              lines += line;
              return absl::OkStatus();
            }));
        TALLYRUN_TRY(write_lines(stdout, lines));
      }
    }
  }
}

absl::Status prove(const Options& options, const Connection& to, const v1::Certificate& cut) {
  const absl::StatusOr<const v1::MemberStatus*> origin = find_member(to.status, options.origin);
  TALLYRUN_TRY(origin);
  return print_line(to.node.prove(cut, member_at((*origin)->id()), options.sequence));
}

template <auto Act>
absl::Status run(const Options& options) {
  const absl::StatusOr<v1::CertifiedReceipt> given =
      options.cut.empty() ? v1::CertifiedReceipt{} : read_certificate_file(options.cut);
  TALLYRUN_TRY(given);
  const absl::StatusOr<client::Node> node = options.target.connect(from_seconds(options.timeout_seconds));
  TALLYRUN_TRY(node);
  const auto status = options.target.await_status(*node, Instant::clock::now() + node->timeout());
  TALLYRUN_TRY(status);
  return options.target.explain(Act(options, {*node, *status}, given->certificate()));
}

}  // namespace

void add_cut(Commands& commands) {
  CLI::App& group = commands.add_group("cut", "Certify all streams at once, and read them in one order");
  const auto add = [&](const std::string& name, const std::string& summary, auto act) {
    const auto added = commands.add(group, name, summary, act);
    if (name != "get")
      added.command.add_option("cut", added.options.cut, "A cut's file, or - for standard input")->required();
    added.command.add_option("--timeout", added.options.timeout_seconds, "Seconds to wait for each answer")
        ->check(CLI::Range(0.001, 86400.0))
        ->capture_default_str();
    added.options.target.add_flags(added.command);
    return added;
  };
  add("get", "Print the present cut, as one line of JSON", run<get>);
  add("holds", "Say whether a node has all of a cut, without waiting", run<holds>)
      .command.footer(
          "Exit status 0: it has. 2: not yet. 1: the cut is false or trimmed, or another failure.");

  auto [reading, options] =
      add("read", "Print a cut's batches, in the order that every member gets", run<read>);
  reading
      .add_option("--after", options.earlier_cuts, "Leave out what this earlier cut covers; may be repeated")
      ->allow_extra_args(false);
  reading.add_option("--seed", options.seed,
                     "Sets the origins' turns; every member gives the same, such as the cut's number");
  options.format.add_flags(reading);

  auto [proving, wanted] =
      add("prove", "Print the proof that a batch lies under a cut, for `verify`", run<prove>);
  proving.add_option("--origin", wanted.origin, "The batch's member, by name or number")->required();
  proving.add_option("--sequence", wanted.sequence, "Its number in that member's stream")
      ->check(CLI::PositiveNumber)
      ->required();
}

}  // namespace tallyrun::cli
