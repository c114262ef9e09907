#include <csignal>
#include <thread>

#include "api/wording.h"
#include "archiving/writer.h"
#include "base/try.h"
#include "cli/put.h"
#include "cli/target.h"
#include "rpc/certificates.h"
#include "rpc/convert.h"

namespace tallyrun::cli {
namespace {

constexpr Duration kBetweenCuts = 1s;

struct Options {
  Target target;
  std::filesystem::path folder;
  std::string consumer = "archive";
  bool once = false;
};

absl::StatusOr<quorum::Certificate> cut_at(const client::Node& node) {
  const absl::StatusOr<v1::Certificate> cut = node.cut();
  TALLYRUN_TRY(cut);
  return rpc::from_message(*cut);
}

quorum::Tips with_closed_streams(quorum::Tips tips, const v1::NodeStatus& status) {
  for (const v1::MemberStatus& former : status.former_members()) {
    const absl::StatusOr<ledger::Tip> end = rpc::from_message(former.end());
    if (end.ok() && end->height > 0) tips.emplace(member_at(former.id()), *end);
  }
  return tips;
}

bool has_caught_up(const v1::NodeStatus& status) {
  return status.catching_up_on().empty() && status.state() != "recovering";
}

// Copies one cut after another. The node's troubles are reported and outlasted; the folder's end the run.
class Archiver {
 public:
  Archiver(const Options& options, client::Node node, v1::NodeStatus status, archiving::Writer writer)
      : options_{options}, node_{std::move(node)}, status_{std::move(status)}, writer_{std::move(writer)} {}

  absl::Status run() {
    TALLYRUN_TRY(check_name());
    // From here on, nothing is trimmed ahead of the archive, which may have been put back from a backup.
    absl::Status held = commit(&client::Node::rewind);
    for (; client::is_passing(held); held = commit(&client::Node::rewind))
      std::this_thread::sleep_for(kBetweenCuts);
    TALLYRUN_TRY(held);
    for (;; std::this_thread::sleep_for(kBetweenCuts)) {
      is_waiting_ = false;
      if (options_.once && !wanted_ && has_caught_up(status_)) wanted_ = status_;
      TALLYRUN_TRY(copy_cut());
      if (options_.once && !is_waiting_ && has_all_wanted()) return outcome_;
    }
  }

 private:
  // Two archives under one name would let the node trim what the slower one lacks.
  absl::Status check_name() const {
    if (writer_.has_begun() || !writer_.cursor().positions.empty()) return absl::OkStatus();
    const auto consumers = node_.consumers();
    TALLYRUN_TRY(consumers);
    const auto namesake = consumers->find(options_.consumer);
    if (namesake == consumers->end() || namesake->second.positions.empty()) return absl::OkStatus();
    return absl::FailedPreconditionError(fmt::format(
        "the consumer {} belongs to another reader; choose a name with --consumer", options_.consumer));
  }

  // Or a fault has been reported.
  bool has_all_wanted() {
    const ledger::Cursor archived = writer_.cursor();
    const auto is_archived = [&](const v1::MemberStatus& member) {
      return archived.of(member_at(member.id())).next >= member.next_sequence();
    };
    if (!outcome_.ok() ||
        (wanted_ && std::all_of(wanted_->members().begin(), wanted_->members().end(), is_archived)))
      return true;
    tell(wanted_ ? "waiting: the node's last batches are not committed yet"
                 : "waiting: the node is " + status_.state());
    return false;
  }

  absl::Status copy_cut() {
    const absl::StatusOr<quorum::Certificate> cut = cut_at(node_);
    if (!cut.ok()) return wait_out(cut.status());
    if (cut->network != writer_.network())
      return absl::FailedPreconditionError("the node is now of another network");
    // After the cut, which leaves out a stream that was closed and is to be trimmed.
    absl::StatusOr<v1::NodeStatus> status = node_.status();
    if (!status.ok()) return wait_out(status.status());
    status_ = *std::move(status);
    const quorum::Tips goals = with_closed_streams(cut->tips(), status_);
    for (const auto& [origin, goal] : goals) TALLYRUN_TRY(copy(origin, goal));
    TALLYRUN_TRY(writer_.certify(*cut, goals));
    if (!writer_.has_begun() && has_reached_every_stream()) TALLYRUN_TRY(writer_.set_begun());
    return wait_out(commit(&client::Node::commit));
  }

  // The cuts of a new or upgraded node leave streams out, until it learns of their commits.
  bool has_reached_every_stream() const {
    const ledger::Cursor archived = writer_.cursor();
    const auto is_reached = [&](const v1::MemberStatus& member) {
      return archived.of(member_at(member.id())).next >= member.first_sequence();
    };
    const auto are_reached = [&](const auto& members) {
      return std::all_of(members.begin(), members.end(), is_reached);
    };
    return has_caught_up(status_) && are_reached(status_.members()) && are_reached(status_.former_members());
  }

  absl::Status copy(MemberId origin, const ledger::Tip& goal) {
    const auto reached = [&] { return writer_.end(origin).value_or(ledger::Tip{}).offset; };
    while (reached() < goal.offset) {
      const absl::StatusOr<v1::Blocks> fetched = node_.fetch_blocks(origin, reached(), /*or_oldest=*/true);
      if (!fetched.ok()) return pass_over(origin, fetched.status());
      const absl::StatusOr<ledger::Tip> begin = rpc::from_message(fetched->begin());
      TALLYRUN_TRY(begin);
      const bool skips = !writer_.end(origin) || begin->offset > reached();
      if (skips) skip_to(origin, *begin);
      if (!skips && fetched->blocks().empty())
        return pass_over(origin, absl::UnavailableError("the node lacks some of it"));
      for (const std::string& block : fetched->blocks()) {
        if (reached() >= goal.offset) break;
        const absl::Status appended = writer_.append(origin, {nullptr, as_bytes(block)});
        if (absl::IsFailedPrecondition(appended)) return pass_over(origin, appended);
        TALLYRUN_TRY(appended);
      }
    }
    if (reached() > goal.offset || writer_.end(origin) == goal) return absl::OkStatus();
    return pass_over(origin, absl::DataLossError("the voters have certified another history"));
  }

  // To wait for what is trimmed would lose the rest of the stream too, and hold back its trimming for good.
  void skip_to(MemberId origin, const ledger::Tip& tip) {
    const ledger::Cursor archived = writer_.cursor();
    if (tip.next_sequence > archived.of(origin).next) {
      if (writer_.has_begun() || archived.positions.contains(origin)) {
        report_fault(fmt::format(
            "the stream of {}: its batches before {} are trimmed, and the archive goes on from there",
            name_of(origin), tip.next_sequence));
      } else {
        tell(fmt::format("the stream of {} begins at batch {}, since the node has trimmed the rest",
                         name_of(origin), tip.next_sequence));
      }
    }
    writer_.skip_to(origin, tip);
  }

  absl::Status commit(decltype(&client::Node::commit) how) {
    absl::Status status = (node_.*how)(options_.consumer, writer_.cursor(), /*only_these_streams=*/false);
    if (client::is_passing(status)) tell_of_wait(status);
    // Such a commit is stored. If the node has trimmed those batches too, copying says so.
    return absl::IsOutOfRange(status) ? absl::OkStatus() : status;
  }

  // The other streams go on, and this one is tried again with the next cut.
  absl::Status pass_over(MemberId origin, const absl::Status& why) {
    const std::string text = fmt::format("the stream of {}: {}", name_of(origin), std::string{why.message()});
    if (client::is_passing(why)) return wait_out({why.code(), text});
    report_fault(text);
    return absl::OkStatus();
  }

  void report_fault(const std::string& text) {
    tell("FAULT in " + text);
    outcome_ = absl::DataLossError("not every stream could be archived; see above");
  }

  absl::Status wait_out(const absl::Status& status) {
    if (!client::is_passing(status)) return status;
    tell_of_wait(status);
    is_waiting_ = true;
    return absl::OkStatus();
  }

  void tell_of_wait(const absl::Status& why) {
    tell("waiting: " + std::string{options_.target.explain(why).message()});
  }

  // Each text at most once a minute.
  void tell(const std::string& text) {
    const Instant now = Instant::clock::now();
    std::erase_if(told_at_, [&](const auto& told) { return now - told.second > 1min; });
    if (told_at_.emplace(text, now).second) put(stderr, "tallyrun: {}\n", text);
  }

  std::string name_of(MemberId origin) const { return api::member_name(status_, index_of(origin)); }

  const Options& options_;
  const client::Node node_;
  v1::NodeStatus status_;
  std::optional<v1::NodeStatus> wanted_;  // for a single run: what the node held once it had caught up
  archiving::Writer writer_;
  std::map<std::string, Instant> told_at_;
  absl::Status outcome_;
  bool is_waiting_ = false;  // the last cut is not whole, for a reason that may pass
};

absl::Status run_archive(const Options& options) {
  std::signal(SIGXFSZ, SIG_IGN);
  absl::StatusOr<client::Node> node = options.target.connect();
  TALLYRUN_TRY(node);
  absl::StatusOr<v1::NodeStatus> status = options.target.await_status(*node, kNever);
  TALLYRUN_TRY(status);
  // Only a cut tells a reader the network's id.
  absl::StatusOr<quorum::Certificate> cut = cut_at(*node);
  for (; client::is_passing(cut.status()); cut = cut_at(*node))
    put(stderr, "tallyrun: waiting for a cut: {}\n", std::string{cut.status().message()});
  TALLYRUN_TRY(cut);
  absl::StatusOr<archiving::Writer> writer = archiving::Writer::open(options.folder, cut->network);
  TALLYRUN_TRY(writer);
  return Archiver{options, *std::move(node), *std::move(status), *std::move(writer)}.run();
}

}  // namespace

void add_archive(Commands& commands) {
  auto [command, options] =
      commands.add("archive", "Keep every committed block in a folder, for auditors", run_archive);
  command.add_option("folder", options.folder, "A new or empty folder, or an archive to go on with")
      ->required();
  command.add_option("--consumer", options.consumer, "The name under which it holds back trimming")
      ->capture_default_str();
  command.add_flag("--once", options.once,
                   "Stop when the node has caught up, and all that it then holds is archived");
  options.target.add_flags(command);
  command.footer(
      "`tallyrun verify FOLDER` checks an archive, and `tallyrun tail --archive FOLDER` prints it.");
}

}  // namespace tallyrun::cli
