#include <csignal>
#include <thread>

#include "api/wording.h"
#include "archiving/link.h"
#include "archiving/writer.h"
#include "base/try.h"
#include "cli/put.h"
#include "cli/target.h"
#include "custody/trimming/consumers.h"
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

bool is_ahead(const ledger::Cursor& one, const ledger::Cursor& other) {
  return std::ranges::any_of(one.positions,
                             [&](const auto& it) { return it.second.next > other.of(it.first).next; });
}

bool has_caught_up(const v1::NodeStatus& status) {
  return status.catching_up_on().empty() && status.state() != "recovering";
}

bool is_removed(const v1::NodeStatus& status) { return status.state() == "removed"; }

// The voters end a removed member's stream a little later, which commits the batches that were under way.
// A node that has just started shows those only in its tip.
bool may_yet_commit(const v1::NodeStatus& status) {
  return std::ranges::any_of(status.former_members(), [&](const v1::MemberStatus& it) {
    const std::uint64_t end = it.has_end_sequence() ? it.end_sequence() : UINT64_MAX;
    return it.id() == status.member() && !it.forked() &&
           it.next_committed() < std::min(it.tip().next_sequence(), end);
  });
}

bool has_forked(const v1::NodeStatus& status, MemberId origin) {
  const auto is_it = [&](const v1::MemberStatus& member) {
    return member.id() == index_of(origin) && member.forked();
  };
  return std::any_of(status.members().begin(), status.members().end(), is_it) ||
         std::any_of(status.former_members().begin(), status.former_members().end(), is_it);
}

// The streams in which the node's copy may never lead to a certified tip. It goes on past such a break only
// once its consumers have read up to there.
std::vector<MemberId> broken_streams(const v1::NodeStatus& status) {
  std::vector<MemberId> origins;
  for (const auto* members : {&status.members(), &status.former_members()}) {
    for (const v1::MemberStatus& member : *members) {
      const bool is_stalled =
          std::count(status.stalled_on().begin(), status.stalled_on().end(), member.id()) > 0;
      if (is_removed(status) || is_stalled || member.incomplete() || member.damaged_bytes() > 0)
        origins.push_back(member_at(member.id()));
    }
  }
  return origins;
}

// Such a commit is stored. If the node has trimmed those batches too, copying says so.
absl::Status unless_only_late(const absl::Status& commit) {
  return absl::IsOutOfRange(commit) ? absl::OkStatus() : commit;
}

// Copies one cut after another. The node's troubles are reported and outlasted; the folder's end the run.
class Archiver {
 public:
  Archiver(const Options& options, client::Node node, v1::NodeStatus status, archiving::Writer writer)
      : options_{options}, node_{std::move(node)}, status_{std::move(status)}, writer_{std::move(writer)} {}

  absl::Status run() {
    TALLYRUN_TRY(explain_beginnings());
    TALLYRUN_TRY(find_home());
    // Before it leaves a consumer here, which only an operator could remove.
    if (!is_at_home() && !has_reached_every_stream()) return belongs_elsewhere();
    TALLYRUN_TRY(check_unfinished());
    TALLYRUN_TRY(hold_back_trimming());
    for (; !is_removed(status_); std::this_thread::sleep_for(kBetweenCuts)) {
      is_waiting_ = false;
      if (options_.once && !wanted_ && has_caught_up(status_)) wanted_ = status_;
      TALLYRUN_TRY(copy_cut());
      if (options_.once && !is_waiting_ && has_all_wanted()) return outcome_;
    }
    return finish_at_removed_node();
  }

 private:
  // The archive may have been put back from a backup.
  absl::Status hold_back_trimming() {
    for (; !is_removed(status_); std::this_thread::sleep_for(kBetweenCuts)) {
      const absl::Status held = rewind_consumer();
      if (!client::is_passing(held)) return unless_only_late(held);
      status_ = node_.status().value_or(status_);
    }
    return absl::OkStatus();
  }

  // Also in the streams that have begun since the backup: a commit moves only those that it names.
  absl::Status rewind_consumer() {
    const absl::StatusOr<std::optional<ledger::Cursor>> namesake = await_namesake();
    TALLYRUN_TRY(namesake);
    ledger::Cursor cursor = writer_.cursor();
    const ledger::Cursor stored = namesake->value_or(ledger::Cursor{});
    for (const auto& [origin, position] : stored.positions) cursor.positions.try_emplace(origin);
    for (const MemberId origin : writer_.halted()) {
      if (stored.of(origin).next <= cursor.of(origin).next) cursor.positions.erase(origin);
    }
    return commit(cursor, custody::Rewind::kAllowed);
  }

  // The voters may be out of its reach, or have trimmed its tips. So it keeps all before it asks them.
  absl::Status finish_at_removed_node() {
    TALLYRUN_TRY(await_last_commits());
    const Instant deadline = Instant::clock::now() + 1min;  // it may just have started
    for (; !has_reached(&v1::MemberStatus::next_committed); std::this_thread::sleep_for(kBetweenCuts)) {
      if (Instant::clock::now() > deadline)
        return absl::UnavailableError("the member is removed, and its node does not give all that it holds");
      TALLYRUN_TRY(copy_up_to_breaks());
    }
    tell("the member is removed, so the archive ends with what its node holds");
    if (const absl::StatusOr<quorum::Certificate> cut = cut_at(node_); cut.ok()) {
      TALLYRUN_TRY(check_network(as_text(cut->network)));
      TALLYRUN_TRY(copy_up_to(*cut));
    } else {
      tell(
          "the voters have not certified that end; if `verify` misses that, run this again while they can be "
          "reached");
    }
    return outcome_;
  }

  absl::Status await_last_commits() {
    const Instant deadline = Instant::clock::now() + 1min;
    while (may_yet_commit(status_) && Instant::clock::now() < deadline) {
      TALLYRUN_TRY(copy_up_to_breaks());
      tell("waiting: the member is removed, and its last batches may yet commit");
      std::this_thread::sleep_for(kBetweenCuts);
      status_ = node_.status().value_or(status_);
    }
    if (may_yet_commit(status_)) {
      outcome_ = absl::UnavailableError(
          "the node has not learned which of its own last batches are committed; run this again once it has");
    }
    return absl::OkStatus();
  }

  bool is_at_home() const { return writer_.home() == member_at(status_.member()); }

  // A new archive is at home where it begins, and one of an earlier release where it has its consumer.
  absl::Status find_home() {
    const bool is_new = !writer_.has_begun() && writer_.cursor().positions.empty();
    if (is_at_home() || (writer_.home() && !is_new)) return absl::OkStatus();
    const absl::StatusOr<std::optional<ledger::Cursor>> namesake = await_namesake();
    TALLYRUN_TRY(namesake);
    const bool is_known = namesake->has_value();
    // Two archives under one name would let the node trim what the slower one lacks.
    if (is_new && is_known) {
      return absl::FailedPreconditionError(fmt::format(
          "the consumer {} belongs to another reader; choose a name with --consumer", options_.consumer));
    }
    if (!is_new && (!is_known || is_ahead(namesake->value(), writer_.cursor()))) return absl::OkStatus();
    return writer_.set_home(member_at(status_.member()));
  }

  absl::StatusOr<std::optional<ledger::Cursor>> await_namesake() {
    auto consumers = node_.consumers();
    for (; client::is_passing(consumers.status()); consumers = node_.consumers()) {
      tell_of_wait(consumers.status());
      std::this_thread::sleep_for(kBetweenCuts);
    }
    TALLYRUN_TRY(consumers);
    for (const std::string& name : {options_.consumer, custody::alias_of(options_.consumer)}) {
      if (consumers->contains(name)) return std::optional<ledger::Cursor>{consumers->at(name)};
    }
    return std::nullopt;
  }

  // One whose consumer was removed is sound as it is. To go on would only give it a gap.
  absl::Status check_unfinished() {
    if (writer_.cursor().positions.empty() || has_reached_every_stream()) return absl::OkStatus();
    const absl::StatusOr<std::optional<ledger::Cursor>> namesake = await_namesake();
    if (!namesake.ok() || namesake->has_value()) return namesake.status();
    return absl::FailedPreconditionError(fmt::format(
        "there is no consumer {}, and the node has trimmed what follows this archive; begin a new archive",
        options_.consumer));
  }

  // A gap is for good, so only the node that keeps the archive's batches may say that they are gone.
  absl::Status belongs_elsewhere() const {
    return absl::FailedPreconditionError(
        fmt::format("{} has trimmed batches that this archive lacks; go on at {}, which keeps them, or begin "
                    "a new archive",
                    status_.member_name(), writer_.home() ? name_of(*writer_.home()) : "its own node"));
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
    if (cut.ok()) TALLYRUN_TRY(check_network(as_text(cut->network)));
    // After the cut, which leaves out a stream that was closed and is to be trimmed.
    absl::StatusOr<v1::NodeStatus> status = node_.status();
    if (!status.ok()) return wait_out(status.status());
    status_ = *std::move(status);
    if (!cut.ok()) {
      TALLYRUN_TRY(copy_up_to_breaks());
      if (!broken_streams(status_).empty()) TALLYRUN_TRY(wait_out(unless_only_late(commit())));
      return wait_out(cut.status());
    }
    TALLYRUN_TRY(copy_up_to(*cut));
    if (!writer_.has_begun() && has_caught_up(status_) && has_reached_every_stream())
      TALLYRUN_TRY(writer_.set_begun());
    const absl::Status held = commit();
    if (held.ok() && !is_at_home() && has_caught_up(status_) && has_reached_every_stream())
      return writer_.set_home(member_at(status_.member()));
    return wait_out(unless_only_late(held));
  }

  absl::Status copy_up_to(const quorum::Certificate& cut) {
    const quorum::Tips goals = with_closed_streams(cut.tips(), status_);
    for (const auto& [origin, goal] : goals) TALLYRUN_TRY(copy(origin, goal));
    TALLYRUN_TRY(explain_beginnings());
    TALLYRUN_TRY(writer_.certify(cut, goals));
    TALLYRUN_TRY(note_halts(goals));
    return copy_up_to_breaks(goals);
  }

  absl::Status check_network(std::string_view network) const {
    if (network == as_text(writer_.network())) return absl::OkStatus();
    return absl::FailedPreconditionError("the node is now of another network");
  }

  absl::Status copy_up_to_breaks(const quorum::Tips& goals = {}) {
    for (const MemberId origin : broken_streams(status_)) {
      if (goals.contains(origin) && writer_.end(origin) == goals.at(origin)) continue;
      TALLYRUN_TRY(copy(origin, std::nullopt));
      TALLYRUN_TRY(writer_.keep_uncertified(origin));
    }
    return absl::OkStatus();
  }

  // For an archive that an earlier release has begun.
  absl::Status explain_beginnings() {
    for (const MemberId origin : writer_.unexplained()) {
      const absl::StatusOr<v1::Blocks> oldest = node_.fetch_blocks(origin, 0, /*or_oldest=*/true);
      if (!oldest.ok() || oldest->trimmed().height() < writer_.begin(origin).height) continue;
      writer_.explain(oldest->trimmed());
      TALLYRUN_TRY(writer_.keep_notes());
    }
    return absl::OkStatus();
  }

  // The cuts of a new or upgraded node leave streams out, until it learns of their commits.
  bool has_reached_every_stream() const { return has_reached(&v1::MemberStatus::first_sequence); }

  bool has_reached(std::uint64_t (v1::MemberStatus::*sequence)() const) const {
    const ledger::Cursor archived = writer_.cursor();
    const auto is_reached = [&](const v1::MemberStatus& member) {
      return archived.of(member_at(member.id())).next >= (member.*sequence)();
    };
    const auto are_reached = [&](const auto& members) {
      return std::all_of(members.begin(), members.end(), is_reached);
    };
    return are_reached(status_.members()) && are_reached(status_.former_members());
  }

  // Without a goal, all that the node knows to be committed.
  absl::Status copy(MemberId origin, const std::optional<ledger::Tip>& goal) {
    const Offset until = goal ? goal->offset : UINT64_MAX;
    const auto reached = [&] { return writer_.end(origin).value_or(ledger::Tip{}).offset; };
    while (reached() < until) {
      const absl::StatusOr<v1::Blocks> fetched = node_.fetch_blocks(origin, reached(), /*or_oldest=*/true);
      if (!fetched.ok()) return pass_over(origin, fetched.status());
      TALLYRUN_TRY(check_network(fetched->network()));
      const absl::StatusOr<ledger::Tip> begin = rpc::from_message(fetched->begin());
      TALLYRUN_TRY(begin);
      const bool skips = !writer_.end(origin) || begin->offset > reached();
      if (fetched->has_trimmed() && !writer_.has_stream(origin)) writer_.explain(fetched->trimmed());
      if (skips) TALLYRUN_TRY(skip_to(origin, *begin, as_bytes(fetched->seal_before())));
      // The archive has no batch of it yet, so a new note spares the earlier parts their certificates.
      if (skips && fetched->has_trimmed() && writer_.has_stream(origin) &&
          writer_.begin(origin).next_sequence == begin->next_sequence &&
          begin->next_sequence > ledger::kFirstSequence)
        writer_.explain(fetched->trimmed());
      if (!skips && fetched->blocks().empty()) {
        if (!goal || has_forked(status_, origin)) return absl::OkStatus();
        return pass_over(origin, absl::UnavailableError("the node lacks some of it"));
      }
      for (const std::string& block : fetched->blocks()) {
        if (reached() >= until) break;
        const absl::Status appended = writer_.append(origin, {nullptr, as_bytes(block)});
        if (absl::IsFailedPrecondition(appended)) return pass_over(origin, appended);
        TALLYRUN_TRY(appended);
      }
    }
    if (goal && reached() > until ? !writer_.contradicts(origin, *goal) : writer_.end(origin) == goal)
      return absl::OkStatus();
    return pass_over(origin, absl::FailedPreconditionError("the voters have certified another history"));
  }

  // To wait for what is trimmed would lose the rest of the stream too, and hold back its trimming for good.
  absl::Status skip_to(MemberId origin, const ledger::Tip& tip, ByteView seal_before) {
    if (tip.next_sequence > writer_.end(origin).value_or(ledger::Tip{}).next_sequence) {
      if (!is_at_home()) return belongs_elsewhere();
      if (writer_.has_begun() || writer_.has_stream(origin)) {
        report_fault(fmt::format(
            "the stream of {}: its batches before {} are trimmed, and the archive goes on from there",
            name_of(origin), tip.next_sequence));
      } else {
        tell(fmt::format("the stream of {} begins at batch {}, since the node has trimmed the rest",
                         name_of(origin), tip.next_sequence));
      }
    } else if (tip.next_sequence > ledger::kFirstSequence) {
      TALLYRUN_TRY(link_to(origin, tip, seal_before));
    }
    return writer_.skip_to(origin, tip);
  }

  absl::Status link_to(MemberId origin, const ledger::Tip& tip, ByteView seal_before) {
    Reader reader{seal_before};
    const ledger::Seal seal = ledger::read_seal(reader);
    if (reader.ok() && seal.origin == origin && seal.hash(writer_.network()) == tip.hash)
      return archiving::write_link(options_.folder, seal);
    tell(fmt::format(
        "the node has trimmed the blocks that link batch {} of {} to later certificates; keep the "
        "present roster, which `verify` will need for it once keys are retired",
        tip.next_sequence - 1, name_of(origin)));
    return absl::OkStatus();
  }

  // The node may never reach the archive's position in a halted stream.
  absl::Status commit() {
    ledger::Cursor cursor = writer_.cursor();
    for (const MemberId origin : writer_.halted()) cursor.positions.erase(origin);
    return commit(cursor, custody::Rewind::kRefused);
  }

  absl::Status commit(const ledger::Cursor& cursor, custody::Rewind rewind) {
    v1::CommitRequest request;
    request.set_consumer(options_.consumer);
    *request.mutable_cursor() = rpc::to_message(cursor);
    request.set_rewind(rewind == custody::Rewind::kAllowed);
    request.set_mark(writer_.mark());
    for (const auto& [origin, position] : writer_.cursor().positions)
      (*request.mutable_heights())[index_of(origin)] = writer_.height(origin);
    absl::Status status = node_.send_commit(std::move(request));
    if (client::is_passing(status)) tell_of_wait(status);
    if (!absl::IsFailedPrecondition(status)) return status;
    // That concerns one stream. The other positions are stored.
    report_fault("the commit: " + std::string{status.message()});
    return absl::OkStatus();
  }

  // The other streams go on, and this one is tried again with the next cut.
  absl::Status pass_over(MemberId origin, const absl::Status& why) {
    const std::string text = fmt::format("the stream of {}: {}", name_of(origin), std::string{why.message()});
    if (client::is_passing(why)) return wait_out({why.code(), text});
    if (absl::IsFailedPrecondition(why)) astray_.insert(origin);
    report_fault(text);
    return absl::OkStatus();
  }

  // What the archive has of such a stream may be the history that has lost. Only reaching its goal refutes
  // that.
  absl::Status note_halts(const quorum::Tips& goals) {
    std::set<MemberId> halted;
    for (const auto* members : {&status_.members(), &status_.former_members()}) {
      for (const v1::MemberStatus& member : *members) {
        const MemberId origin = member_at(member.id());
        const bool is_suspect =
            astray_.erase(origin) > 0 || member.forked() || writer_.halted().contains(origin);
        if (!is_suspect || is_whole(member, goals)) continue;
        report_fault(fmt::format("the stream of {}: it is halted {}", member.name(),
                                 member.forked() ? "at this node" : "in this archive"));
        halted.insert(origin);
      }
    }
    return writer_.set_halted(std::move(halted));
  }

  bool is_whole(const v1::MemberStatus& member, const quorum::Tips& goals) const {
    const MemberId origin = member_at(member.id());
    if (goals.contains(origin)) return writer_.end(origin) == goals.at(origin);
    return !writer_.has_stream(origin) && (!member.forked() || member.has_end());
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
  std::set<MemberId> astray_;  // the streams of which the node has just shown another history
  absl::Status outcome_;
  bool is_waiting_ = false;  // the last cut is not whole, for a reason that may pass
};

// A cut would tell too, but a node may give none before the archive has gone on.
absl::StatusOr<ledger::NetworkId> await_network(const client::Node& node, MemberId member) {
  const auto ask = [&] { return node.fetch_blocks(member, UINT64_MAX, /*or_oldest=*/false); };
  absl::StatusOr<v1::Blocks> none = ask();
  for (; client::is_passing(none.status()); none = ask()) {
    put(stderr, "tallyrun: waiting: {}\n", std::string{none.status().message()});
    std::this_thread::sleep_for(kBetweenCuts);
  }
  TALLYRUN_TRY(none);
  ledger::NetworkId network{};
  if (rpc::copy_exactly(none->network(), network)) return network;
  return absl::FailedPreconditionError("the node runs an earlier release; upgrade it first");
}

absl::Status run_archive(const Options& options) {
  std::signal(SIGXFSZ, SIG_IGN);
  absl::StatusOr<client::Node> node = options.target.connect();
  TALLYRUN_TRY(node);
  absl::StatusOr<v1::NodeStatus> status = options.target.await_status(*node, kNever);
  TALLYRUN_TRY(status);
  const absl::StatusOr<ledger::NetworkId> network = await_network(*node, member_at(status->member()));
  TALLYRUN_TRY(network);
  absl::StatusOr<archiving::Writer> writer = archiving::Writer::open(options.folder, *network);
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
