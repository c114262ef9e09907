// Decisions that only an operator can take: to stop waiting for a member, or for a consumer.
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "absl/strings/numbers.h"
#include "base/try.h"
#include "cli/put.h"
#include "cli/since.h"
#include "cli/target.h"
#include "custody/trimming/consumer_names.h"
#include "rpc/convert.h"

namespace tallyrun::cli {
namespace {

struct Options {
  Target target;
  std::string consumer;
  std::optional<std::uint64_t> cut;
  std::optional<std::string> since;
  std::vector<std::string> next;
  bool json = false, rewind = false, only_these_streams = false;
};

absl::Status run_declare_current(const Options& options) {
  const absl::StatusOr<client::Node> node = options.target.connect();
  TALLYRUN_TRY(node);
  const absl::StatusOr<v1::NodeStatus> status = node->status();
  if (!status.ok()) return options.target.explain(status.status());
  return node->declare_current();
}

std::uint64_t batches_unread(const client::ConsumerCursor& cursor, const v1::NodeStatus& status) {
  std::uint64_t unread = 0;
  for (const auto* members : {&status.members(), &status.former_members()}) {
    for (const v1::MemberStatus& member : *members) {
      const MemberId origin = member_at(member.id());
      if (!cursor.holds(origin)) continue;
      unread += member.next_sequence() - std::min(member.next_sequence(), cursor.of(origin).next);
    }
  }
  return unread;
}

std::vector<std::string> names_left_out(const client::ConsumerCursor& cursor, const v1::NodeStatus& status) {
  std::vector<std::string> names;
  for (const auto* members : {&status.members(), &status.former_members()}) {
    for (const v1::MemberStatus& member : *members) {
      if (cursor.left_out.contains(member_at(member.id()))) names.push_back(member.name());
    }
  }
  return names;
}

absl::Status run_list(const Options& options) {
  const absl::StatusOr<client::Node> node = options.target.connect();
  TALLYRUN_TRY(node);
  const auto consumers = node->consumers();
  if (!consumers.ok()) return options.target.explain(consumers.status());
  const absl::StatusOr<v1::NodeStatus> status = node->status();
  TALLYRUN_TRY(status);
  for (const auto& [name, cursor] : *consumers) {
    const std::uint64_t unread = batches_unread(cursor, *status);
    nlohmann::json object{{"name", name}, {"batches_unread", unread}, {"rewound", cursor.rewound}};
    std::string doubt = cursor.rewound ? "; rewound with the node's disk" : "";
    if (const std::vector<std::string> left_out = names_left_out(cursor, *status); !left_out.empty()) {
      object["left_out"] = left_out;
      doubt += fmt::format("; holds all of {}, which its rewind left out", fmt::join(left_out, ", "));
    }
    put("{}\n", options.json ? object.dump() : fmt::format("{}: {} batches unread{}", name, unread, doubt));
  }
  return absl::OkStatus();
}

absl::Status run_remove(const Options& options) {
  const absl::StatusOr<client::Node> node = options.target.connect();
  return node.ok() ? options.target.explain(node->remove_consumer(options.consumer)) : node.status();
}

absl::StatusOr<ledger::Cursor> cursor_before(const client::Node& node,
                                             const std::vector<std::string>& batches) {
  const absl::StatusOr<v1::NodeStatus> status = node.status();
  TALLYRUN_TRY(status);
  ledger::Cursor cursor;
  for (const std::string& text : batches) {
    const std::size_t equals = text.rfind('=');
    ledger::Sequence next = 0;
    if (equals == text.npos || !absl::SimpleAtoi(text.substr(equals + 1), &next) ||
        next < ledger::kFirstSequence)
      return absl::InvalidArgumentError("--next takes MEMBER=SEQUENCE, such as east=1, and not " + text);
    const absl::StatusOr<const v1::MemberStatus*> member = find_member(*status, text.substr(0, equals));
    TALLYRUN_TRY(member);
    if (!cursor.positions.try_emplace(member_at((*member)->id()), ledger::Position{next}).second)
      return absl::InvalidArgumentError("--next names " + (*member)->name() + " twice");
  }
  return cursor;
}

absl::StatusOr<ledger::Cursor> cursor_at(const client::Node& node, const std::string& since) {
  const absl::StatusOr<ledger::WallTime> time = parse_time(since);
  TALLYRUN_TRY(time);
  const absl::StatusOr<v1::Cursor> found = node.seek(*time);
  TALLYRUN_TRY(found);
  absl::StatusOr<ledger::Cursor> cursor = rpc::from_message(*found);
  TALLYRUN_TRY(cursor);
  const absl::StatusOr<v1::NodeStatus> status = node.status();
  TALLYRUN_TRY(status);
  // A stream that may be trimmed at that time is not named.
  for (const auto* members : {&status->members(), &status->former_members()}) {
    for (const v1::MemberStatus& member : *members) {
      const ledger::Position oldest{std::max(member.first_sequence(), ledger::kFirstSequence)};
      if (!cursor->positions.try_emplace(member_at(member.id()), oldest).second) continue;
      if (oldest.next > ledger::kFirstSequence)
        put(stderr, "tallyrun: the batches of {} before {} are trimmed, and may be of that time\n",
            member.name(), oldest.next);
    }
  }
  return cursor;
}

// The node creates a consumer even if it refuses its position, so that a ledger which is ahead of it loses
// nothing. But a mistyped number would then hold back every member's trimming.
absl::Status check_is_reached(const client::Node& node, const ledger::Cursor& cursor) {
  const absl::StatusOr<v1::NodeStatus> status = node.status();
  TALLYRUN_TRY(status);
  for (const auto* members : {&status->members(), &status->former_members()}) {
    for (const v1::MemberStatus& member : *members) {
      const ledger::Sequence end =
          std::max({member.next_sequence(), member.end_sequence(), ledger::kFirstSequence});
      if (cursor.of(member_at(member.id())).next <= end) continue;
      return absl::FailedPreconditionError(fmt::format(
          "this node does not have batch {} of {} yet, so no consumer was created", end, member.name()));
    }
  }
  return absl::OkStatus();
}

// `existing` is null for a new one.
absl::Status set_position(const client::Node& node, const Options& options,
                          const client::ConsumerCursor* existing) {
  if (options.cut) return node.commit_cut(options.consumer, *options.cut, options.rewind);
  absl::StatusOr<ledger::Cursor> cursor =
      options.since ? cursor_at(node, *options.since) : cursor_before(node, options.next);
  TALLYRUN_TRY(cursor);
  if (existing == nullptr) TALLYRUN_TRY(check_is_reached(node, *cursor));
  // A time names no stream, and a consumer would hold each that it is given a position in.
  if (existing != nullptr && options.since)
    std::erase_if(cursor->positions, [&](const auto& it) { return !existing->holds(it.first); });
  const auto send = options.rewind ? &client::Node::rewind : &client::Node::commit;
  return (node.*send)(options.consumer, *cursor, options.only_these_streams);
}

// After a lost disk, the node may know it only by a short form of its name.
const client::ConsumerCursor* find_consumer(const std::map<std::string, client::ConsumerCursor>& consumers,
                                            const std::string& name) {
  const auto found = consumers.find(consumers.contains(name) ? name : custody::alias_of(name));
  return found != consumers.end() ? &found->second : nullptr;
}

absl::Status run_set(const Options& options) {
  const absl::StatusOr<client::Node> node = options.target.connect();
  TALLYRUN_TRY(node);
  const auto before = node->consumers();
  // A node that is starting takes commits before it lists consumers.
  const bool can_do_without = client::is_passing(before.status()) && !options.since;
  if (!before.ok() && !can_do_without) return options.target.explain(before.status());
  const client::ConsumerCursor unknown, *existing = &unknown;
  if (before.ok()) existing = find_consumer(*before, options.consumer);
  const absl::Status outcome = set_position(*node, options, existing);
  if (outcome.ok() || existing != nullptr) return options.target.explain(outcome);
  if (const auto after = node->consumers(); after.ok() && after->contains(options.consumer)) {
    put(stderr,
        "tallyrun: '{0}' exists now, and holds back trimming at every member; to undo that, run `tallyrun "
        "consumer remove {0}`\n",
        options.consumer);
  }
  return options.target.explain(outcome);
}

}  // namespace

void add_declare_current(Commands& commands) {
  auto [command, options] = commands.add(
      "declare-current", "Tell a node that it last ran on this very disk, which is no restored copy",
      run_declare_current);
  options.target.add_flags_for_one_node(command);
}

void add_consumer(Commands& commands) {
  CLI::App& group = commands.add_group("consumer", "List, move or remove a node's named consumers");
  const auto list = commands.add(group, "list", "Show how far behind each is", run_list);
  list.command.add_flag("--json", list.options.json, "One JSON object for each consumer");
  list.options.target.add_flags(list.command);

  const auto set = commands.add(group, "set", "Create one at a position, or move it there", run_set);
  set.command.add_option("name", set.options.consumer, "The consumer")->required();
  CLI::App& place = *set.command.add_option_group("position")->require_option(1);
  place.add_option("--cut", set.options.cut, "After the cut of this number, in the one order");
  place.add_option("--since", set.options.since,
                   "At what was saved at this time, such as 2027-01-08T09:30 (UTC)");
  CLI::Option* next = place
                          .add_option("--next", set.options.next,
                                      "MEMBER=SEQUENCE, the next batch to read; once for each stream to move")
                          ->allow_extra_args(false);
  set.command.add_flag("--rewind", set.options.rewind,
                       "Allow it to move back, so that batches are read again");
  set.command
      .add_flag("--only-these-streams", set.options.only_these_streams,
                "A new one holds back no stream but those named")
      ->needs(next);
  set.options.target.add_flags(set.command);

  const auto remove =
      commands.add(group, "remove", "Forget one, so that it holds back trimming no more", run_remove);
  remove.command.add_option("name", remove.options.consumer, "The consumer")->required();
  remove.options.target.add_flags(remove.command);
}

}  // namespace tallyrun::cli
