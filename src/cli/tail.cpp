#include <csignal>
#include <nlohmann/json.hpp>
#include <thread>

#include "absl/strings/ascii.h"
#include "absl/strings/numbers.h"
#include "absl/strings/strip.h"
#include "api/wording.h"
#include "base/try.h"
#include "cli/batch_format.h"
#include "cli/committer.h"
#include "cli/hand_over.h"
#include "cli/put.h"
#include "cli/since.h"
#include "cli/stop.h"
#include "cli/target.h"
#include "cli/verify_archive.h"
#include "clients/cpp/order_reader.h"
#include "clients/cpp/subscriber.h"
#include "ledger/hex.h"
#include "rpc/convert.h"

namespace tallyrun::cli {
namespace {

struct Options {
  Target target;
  std::vector<std::string> origins;
  std::string from = "oldest";
  std::string consumer;
  std::optional<std::string> since;
  std::filesystem::path archive, roster;
  std::uint64_t count = UINT64_MAX;
  bool tentative = false, ordered = false;
  std::uint64_t after = 0;
  BatchFormat format;
};

// What --count still allows.
struct Count {
  std::uint64_t left = 0;
  bool has_left_out = false;  // a line, since none was left
};

std::string name_of(v1::StreamFault::Kind kind) {
  return absl::AsciiStrToLower(absl::StripPrefix(v1::StreamFault::Kind_Name(kind), "KIND_"));
}

void print(const Options& options, const v1::NodeStatus& status, const v1::StreamFault& fault) {
  if (options.format.json) {
    const nlohmann::json line{
        {"origin", fault.origin()}, {"fault", name_of(fault.kind())}, {"message", fault.message()}};
    write_lines(stdout, line.dump() + '\n').IgnoreError();  // the fault fails the command anyway
  }
  put(stderr, "tallyrun: FAULT in the stream of {}: {}\n", api::member_name(status, fault.origin()),
      fault.message());
}

void print_wait(const std::string& reason) {
  put(stderr, "tallyrun: {}\n", reason.empty() ? "waiting no longer" : "waiting: " + reason);
}

absl::StatusOr<v1::SubscribeRequest> request_for(const Options& options, const v1::NodeStatus& status) {
  v1::SubscribeRequest request;
  for (const std::string& origin : options.origins) {
    const absl::StatusOr<const v1::MemberStatus*> member = find_member(status, origin);
    // An unknown number is left to the node, which may yet have to fetch the roster that has it.
    std::uint32_t number = 0;
    if (!member.ok() && !absl::SimpleAtoi(origin, &number)) return member.status();
    request.add_origins(member.ok() ? (*member)->id() : number);
  }
  request.set_consumer(options.consumer);
  if (options.tentative) request.set_mode(v1::SubscribeRequest::MODE_TENTATIVE);
  if (options.from == "oldest") request.set_start(v1::SubscribeRequest::START_OLDEST);
  if (options.from == "new") request.set_start(v1::SubscribeRequest::START_NEW);
  return request;
}

// A consumer's position lies between batches, so it finishes its batch whatever is left. Without a
// consumer, lines gather in `unwritten`, for fewer system calls.
absl::Status print_batch(const Options& options, const v1::NodeStatus& status, const v1::Run& run, int index,
                         Count& count, std::string& unwritten, absl::Status& outcome) {
  constexpr std::size_t kUnwrittenMax = 64 << 10;
  const bool is_consumer = !options.consumer.empty();
  // Unpacking may report a batch, which must come after those before it.
  if (options.format.records) TALLYRUN_TRY(write_lines(stdout, std::exchange(unwritten, {})));
  std::size_t part = 0;
  return options.format.for_each_line(
      status, run, index, outcome, [&](const std::string& line, bool is_data) -> absl::Status {
        count.has_left_out = count.left == 0 && !is_consumer;
        if (count.has_left_out) return absl::OkStatus();
        if (!is_consumer) unwritten += line;
        if (unwritten.size() > kUnwrittenMax) TALLYRUN_TRY(write_lines(stdout, std::exchange(unwritten, {})));
        if (count.left > 0 && is_data) --count.left;
        absl::Status taken = is_consumer ? hand_over(stdout, line) : absl::OkStatus();
        if (!taken.ok() && part > 0)
          put(stderr, "tallyrun: the first {} records of batch {} of {} will come again\n", part,
              run.first_sequence() + index, api::member_name(status, run.origin()));
        ++part;
        return taken;
      });
}

// Prints `count` batches or records, and commits the batches that have reached the reader whole.
absl::Status print(const Options& options, const v1::NodeStatus& status,
                   const v1::SubscribeResponse& response, Count& count, Committer& committer,
                   absl::Status& outcome) {
  std::string unwritten;
  for (const v1::Run& run : response.runs()) {
    for (int index = 0; index < run.batches_size() && count.left > 0; ++index) {
      TALLYRUN_TRY(print_batch(options, status, run, index, count, unwritten, outcome));
      if (options.consumer.empty()) continue;
      committer.advance(member_at(run.origin()), rpc::position_after(run, index + 1));
    }
  }
  return write_lines(stdout, unwritten);
}

absl::Status follow(const Options& options, const v1::NodeStatus& status, client::Subscriber& subscriber,
                    Since since, Committer& committer, absl::Status& outcome) {
  for (Count count{options.count}; count.left > 0;) {
    absl::StatusOr<v1::SubscribeResponse> response = subscriber.next();
    TALLYRUN_TRY(response);
    for (v1::Run& run : *response->mutable_runs()) {
      if (!since.admits(run)) run.clear_batches();
    }
    // Every stream, since the node may have lost those that have not moved.
    if (!options.consumer.empty()) committer.add_unread_streams(subscriber.start());
    TALLYRUN_TRY(print(options, status, *response, count, committer, outcome));
  }
  return absl::OkStatus();
}

absl::Status follow_order(const Options& options, const v1::NodeStatus& status, const client::Node& node) {
  client::OrderReader reader{node, {options.after}, print_wait};
  absl::Status outcome;
  for (Count count{options.count}; count.left > 0;) {
    const absl::StatusOr<v1::ReadOrderResponse> response = reader.next();
    TALLYRUN_TRY(response);
    std::string unwritten;
    for (const v1::Run& run : response->runs()) {
      for (int index = 0; index < run.batches_size(); ++index)
        TALLYRUN_TRY(print_batch(options, status, run, index, count, unwritten, outcome));
    }
    if (!response->digest().empty() && !count.has_left_out && options.format.json)
      unwritten +=
          nlohmann::json{{"cut", response->cut()}, {"digest", ledger::to_hex(as_bytes(response->digest()))}}
              .dump() +
          '\n';
    TALLYRUN_TRY(write_lines(stdout, unwritten));
  }
  return outcome;
}

// A node that recovers may have an old roster, in which a name is still that of a former member.
absl::StatusOr<v1::NodeStatus> await_names(const Options& options, const client::Node& node) {
  const auto is_number = [](const std::string& word) {
    return std::ranges::all_of(word, absl::ascii_isdigit);
  };
  for (bool told = false;; told = true) {
    absl::StatusOr<v1::NodeStatus> status = options.target.await_status(node, kNever);
    if (!status.ok() || status->state() != "recovering" || std::ranges::all_of(options.origins, is_number))
      return status;
    if (!told) put(stderr, "tallyrun: waiting: the node is recovering, and its roster may be an old one\n");
    std::this_thread::sleep_for(100ms);
  }
}

void tell_of_trims(const v1::SubscribeRequest& request, const v1::NodeStatus& status) {
  const ledger::Cursor sought = rpc::from_message(request.cursor()).value_or(ledger::Cursor{});
  const auto& named = request.origins();
  for (const auto* members : {&status.members(), &status.former_members()}) {
    for (const v1::MemberStatus& member : *members) {
      if (!named.empty() && std::count(named.begin(), named.end(), member.id()) == 0) continue;
      if (member.first_sequence() > ledger::kFirstSequence &&
          !sought.positions.contains(member_at(member.id())))
        put(stderr, "tallyrun: the batches of {} before {} are trimmed, and may be of that time\n",
            member.name(), member.first_sequence());
    }
  }
}

void move_behind_gaps(v1::Cursor& cursor, const v1::NodeStatus& status) {
  ledger::Cursor sought = rpc::from_message(cursor).value_or(ledger::Cursor{});
  for (const auto* members : {&status.members(), &status.former_members()}) {
    for (const v1::MemberStatus& member : *members) {
      if (sought.of(member_at(member.id())).next != member.gap_begin()) continue;
      sought.positions[member_at(member.id())] = {member.gap_end()};
      put(stderr, "tallyrun: batches {} to {} of {} are trimmed, and may be of that time\n",
          member.gap_begin(), member.gap_end() - 1, member.name());
    }
  }
  cursor = rpc::to_message(sought);
}

v1::NodeStatus names_in(const ledger::Roster& roster) {
  v1::NodeStatus names;
  for (const ledger::Member* member : roster.everybody()) {
    v1::MemberStatus& added =
        roster.find(member->id) != nullptr ? *names.add_members() : *names.add_former_members();
    added.set_id(index_of(member->id));
    added.set_name(member->name);
  }
  return names;
}

v1::Run run_of(const ledger::HashedBlock& block) {
  v1::Run run;
  run.set_origin(index_of(block.header.origin));
  run.set_first_sequence(block.header.first_sequence);
  run.set_time_ms(ledger::milliseconds_of(block.header.stamp.time));
  for (const ledger::Batch& batch : block.batches) *run.add_batches() = rpc::to_message(batch);
  return run;
}

// Nothing before a stream's first block is later than that says.
void tell_of_late_beginning(const archiving::Reader& reader, MemberId origin, ledger::WallTime since) {
  const auto stream = reader.index().streams.find(origin);
  if (stream == reader.index().streams.end()) return;
  const ledger::Sequence first = stream->second.front().begin.tip.next_sequence;
  bool is_earlier = false;
  const auto look = [&](const ledger::HashedBlock& block) {
    is_earlier = block.header.stamp.latest < since;
    return absl::CancelledError();
  };
  reader.read(origin, look).IgnoreError();
  if (first == ledger::kFirstSequence || is_earlier) return;
  put(stderr, "tallyrun: the archive begins at batch {} of {}, and earlier ones may be of that time\n", first,
      reader.roster().name_of(origin));
}

// One stream after another.
absl::Status replay_archive(const Options& options, ledger::WallTime time) {
  Since since{time};
  const absl::StatusOr<archiving::Reader> reader = open_archive(options.archive, options.roster);
  TALLYRUN_TRY(reader);
  const v1::NodeStatus names = names_in(reader->roster());
  const absl::StatusOr<std::vector<MemberId>> wanted = find_members(names, options.origins);
  TALLYRUN_TRY(wanted);
  absl::Status outcome;
  Count count{options.count};
  std::string unwritten;
  const auto print_block = [&](const ledger::HashedBlock& block) {
    const v1::Run run = run_of(block);
    for (int index = 0; index < run.batches_size() && count.left > 0 && since.admits(run); ++index)
      TALLYRUN_TRY(print_batch(options, names, run, index, count, unwritten, outcome));
    // Only the rest of the stream proves what is printed, so that is checked whatever the count.
    return count.left > 0 || unwritten.empty() ? absl::OkStatus()
                                               : write_lines(stdout, std::exchange(unwritten, {}));
  };
  for (const MemberId origin : reader->index().origins()) {
    if (count.left == 0 || (!wanted->empty() && std::ranges::count(*wanted, origin) == 0)) continue;
    if (options.since) tell_of_late_beginning(*reader, origin, time);
    absl::Status read = reader->read(origin, print_block);
    TALLYRUN_TRY(write_lines(stdout, std::exchange(unwritten, {})));
    if (read.ok()) continue;
    if (!absl::IsDataLoss(read)) return read;
    put(stderr, "tallyrun: FAULT: {}\n", std::string{read.message()});
    outcome = absl::DataLossError("not every stream could be read; see above");
  }
  return outcome;
}

// Whoever has given the command cannot see when its first subscription is made.
client::Making::Delay delay_of(Duration start, bool has_failed) {
  constexpr Duration kBesideTheNode = 100ms, kAcrossTheWorld = 3s;
  using Delay = client::Making::Delay;
  if (has_failed || start > kAcrossTheWorld) return Delay::kFailure;
  return start > kBesideTheNode ? Delay::kSlowStart : Delay::kNone;
}

absl::Status run_tail(const Options& options) {
  std::signal(SIGXFSZ, SIG_IGN);
  stop_between_writes(stdout);
  const absl::StatusOr<ledger::WallTime> since =
      options.since ? parse_time(*options.since) : ledger::WallTime{};
  TALLYRUN_TRY(since);
  if (options.since && options.from == "new")
    return absl::InvalidArgumentError("--since excludes --from new");
  if (!options.archive.empty()) return replay_archive(options, *since);
  client::Making making;
  const absl::StatusOr<client::Node> node = options.target.connect();
  TALLYRUN_TRY(node);
  const bool has_failed = options.from == "new" && !node->status(/*brief=*/true).ok();
  const absl::StatusOr<v1::NodeStatus> status = await_names(options, *node);
  TALLYRUN_TRY(status);
  making.delay = delay_of(Instant::clock::now() - making.at, has_failed);
  if (options.ordered) return follow_order(options, *status, *node);
  absl::StatusOr<v1::SubscribeRequest> request = request_for(options, *status);
  TALLYRUN_TRY(request);
  if (options.since) {
    const std::vector<std::uint32_t> origins{request->origins().begin(), request->origins().end()};
    const absl::StatusOr<v1::Cursor> cursor = node->seek(*since, origins);
    TALLYRUN_TRY(cursor);
    // A stream that is wanted whole begins as --from says, should it be trimmed meanwhile.
    for (const v1::Position& position : cursor->positions()) {
      if (position.next_sequence() > ledger::kFirstSequence)
        *request->mutable_cursor()->add_positions() = position;
    }
    // The node may have learned of trims while the seek waited.
    const absl::StatusOr<v1::NodeStatus> caught_up = node->status();
    TALLYRUN_TRY(caught_up);
    if (options.from == "oldest") {
      tell_of_trims(*request, *caught_up);
      move_behind_gaps(*request->mutable_cursor(), *caught_up);
    }
  }

  const bool needs_nodes_word = options.from != "beginning" || !options.consumer.empty();
  if (needs_nodes_word && !status->ready() && !status->waiting_for().empty())
    put(stderr, "tallyrun: this may have to wait, since the node is {}: {}\n", status->state(),
        status->detail());

  absl::Status outcome;
  const auto on_fault = [&](const v1::StreamFault& fault) {
    print(options, *status, fault);
    outcome = absl::DataLossError("not every stream could be read; see above");
  };
  client::Subscriber subscriber{*node, *request, on_fault, print_wait, making};
  // A consumer has yet to commit when its reader goes away.
  if (!options.consumer.empty()) std::signal(SIGPIPE, SIG_IGN);
  if (!options.consumer.empty() && ends_in_half_a_line(stdout)) {
    TALLYRUN_TRY(write_lines(stdout, "\n"));
    put(stderr, "tallyrun: the output ended in half a line; disregard that, since its batch comes again\n");
  }
  Committer committer{*node, options.consumer, !options.origins.empty()};
  const absl::Status followed = follow(options, *status, subscriber, Since{*since}, committer, outcome);
  TALLYRUN_TRY(options.target.explain(committer.finish()));
  TALLYRUN_TRY(followed);
  return outcome;
}

}  // namespace

void add_tail(Commands& commands) {
  auto [command, options] = commands.add("tail", "Print batches as a node delivers them", run_tail);
  command.add_option("--origin", options.origins, "Only these members' streams, by name or number");
  command.add_option("--from", options.from, "Where to begin; for a consumer, only when it is created")
      ->check(CLI::IsMember({"beginning", "oldest", "new"}))
      ->capture_default_str();
  CLI::Option* consumer = command.add_option(
      "--consumer", options.consumer,
      "Go on where this name stopped, and commit what the reader has taken; holds back trimming");
  command
      .add_option("--since", options.since,
                  "Begin with what was saved at this time, such as 2027-01-08T09:30 (UTC)")
      ->excludes(consumer);
  CLI::Option* archive =
      command.add_option("--archive", options.archive, "Check and print an archive, and ask no node")
          ->excludes(consumer)
          ->excludes("--from");
  command.add_option("--roster", options.roster, "The roster to check that archive against")->needs(archive);
  command.add_option("-n,--count", options.count,
                     "Stop after this many batches or records; a consumer finishes its batch of records");
  command
      .add_flag("--tentative", options.tentative,
                "Print batches before they commit; one that is taken back is a fault")
      ->excludes(consumer)
      ->excludes(archive);
  command.add_flag("--committed")
      ->description("Print batches once they commit, as is the default")
      ->excludes("--tentative");
  CLI::Option* ordered =
      command.add_flag("--ordered", options.ordered,
                       "Print all streams in the network's one order; with --json, a line ends each cut");
  for (const char* other : {"--origin", "--from", "--consumer", "--since", "--archive", "--tentative"})
    ordered->excludes(other);
  command.add_option("--after", options.after, "Begin after the cut of this number")->needs(ordered);
  options.format.add_flags(command);
  options.target.add_flags(command);
  command.footer(
      "A stream that cannot be read on is reported on standard error, and the others go on. The exit status "
      "is then 1.");
}

}  // namespace tallyrun::cli
