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
    return wait_out(commit(&client::Node::commit));
  }

  absl::Status copy(MemberId origin, const ledger::Tip& goal) {
    const auto reached = [&] { return writer_.end(origin).value_or(ledger::Tip{}).offset; };
    while (reached() < goal.offset) {
      const bool is_new = !writer_.end(origin);
      const absl::StatusOr<v1::Blocks> fetched =
          node_.fetch_blocks(origin, reached(), /*or_oldest=*/is_new && !writer_.has_begun());
      if (!fetched.ok()) return pass_over(origin, fetched.status());
      if (is_new) TALLYRUN_TRY(begin(origin, fetched->begin()));
      if (!is_new && fetched->blocks().empty())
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

  absl::Status begin(MemberId origin, const v1::Tip& encoded) {
    const absl::StatusOr<ledger::Tip> tip = rpc::from_message(encoded);
    TALLYRUN_TRY(tip);
    if (tip->next_sequence > ledger::kFirstSequence)
      tell(fmt::format("the stream of {} begins at batch {}, since the node has trimmed the rest",
                       name_of(origin), tip->next_sequence));
    writer_.begin(origin, *tip);
    return absl::OkStatus();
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
    tell("FAULT in " + text);
    outcome_ = absl::DataLossError("not every stream could be archived; see above");
    return absl::OkStatus();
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
