#include "cli/naming.h"

#include <fmt/format.h>

#include <thread>

#include "base/try.h"
#include "cli/put.h"
#include "ledger/boundary.h"
#include "ledger/roster_file.h"
#include "ledger/roster_log.h"
#include "node/roster_edits.h"
#include "rpc/convert.h"

namespace tallyrun::cli {
namespace {

using ledger::Roster;

enum class Purpose : std::uint8_t {
  kToEnd,    // the stream
  kToGiveUp  // what lies before. The copy may well be damaged, and most members gone
};

// What the node says of itself, and of its copy of the stream.
struct Copy {
  v1::NodeStatus node;
  v1::MemberStatus stream;
  MemberId origin{};
  ledger::Tip tip;
  Roster roster;  // that the node follows
  // What naming it would give up, each as "the fact; the advice".
  std::vector<std::string> losses;

  bool is_own() const { return stream.id() == node.member(); }
  void lose_unless(const absl::Status& status) {
    if (!status.ok()) losses.emplace_back(status.message());
  }
};

// Another network may have members of the same names and numbers.
absl::StatusOr<Roster> ask_for_roster(const client::Node& node, const Roster& draft) {
  const absl::StatusOr<v1::GetRosterResponse> answer = node.roster();
  TALLYRUN_TRY(answer);
  absl::StatusOr<Roster> its = ledger::parse_roster_toml(answer->roster_toml(), "the node's roster");
  TALLYRUN_TRY(its);
  if (its->network == draft.network) return its;
  return absl::FailedPreconditionError("the node belongs to another network");
}

absl::StatusOr<Copy> ask_node(const Roster& draft, const Naming& naming) {
  const absl::StatusOr<client::Node> node = naming.target.connect();
  TALLYRUN_TRY(node);
  const absl::StatusOr<v1::NodeStatus> status = node->status();
  if (!status.ok()) return naming.target.explain(status.status());
  const absl::StatusOr<Roster> roster = ask_for_roster(*node, draft);
  if (!roster.ok()) return naming.target.explain(roster.status());
  const absl::StatusOr<const v1::MemberStatus*> stream = find_member(*status, naming.member);
  TALLYRUN_TRY(stream);
  // No tip is not the beginning of the stream.
  if (!(*stream)->has_tip()) {
    return absl::FailedPreconditionError(
        fmt::format("the node does not say where its copy of the stream of {} ends", (*stream)->name()));
  }
  const absl::StatusOr<ledger::Tip> tip = rpc::from_message((*stream)->tip());
  TALLYRUN_TRY(tip);
  return Copy{*status, **stream, member_at((*stream)->id()), *tip, *roster};
}

absl::StatusOr<ledger::Position> ask_for_position(const Copy& copy, ledger::Sequence next,
                                                  const Naming& naming) {
  const absl::StatusOr<client::Node> node = naming.target.connect();
  TALLYRUN_TRY(node);
  return node->position_before(copy.origin, next);
}

// Under an older roster, a stream might still grow unnoticed. Full disks are no obstacle, since the proposal
// may be what empties them.
absl::Status check_is_current(const Copy& copy, const Roster& draft) {
  const v1::NodeStatus& node = copy.node;
  const std::uint64_t version = draft.parent.roster ? draft.parent.roster->version : 0;
  if (node.roster_version() != version)
    return absl::FailedPreconditionError(
        fmt::format("the node must have roster {}; apply that first", version));
  if (copy.roster.digest() != draft.parent.digest)
    return absl::FailedPreconditionError(fmt::format("the node follows a rival of roster {}", version));
  if (!node.ready() && node.state() != "disk_full" && node.state() != "not_replicated" &&
      node.state() != "network_busy")
    return absl::FailedPreconditionError(fmt::format("the node must be ready, but is {}", node.state()));
  return absl::OkStatus();
}

// The others cannot show what none of them has got yet, or could store.
absl::Status check_keeps_up(Copy& copy) {
  for (const v1::MemberStatus& member : copy.node.members()) {
    if (member.id() == copy.node.member() && member.catching_up())
      return absl::FailedPreconditionError("the node is catching up, so it may not have the whole stream");
  }
  if (std::ranges::count(copy.node.catching_up_on(), copy.stream.id()) > 0 &&
      std::ranges::count(copy.node.stalled_on(), copy.stream.id()) == 0)
    return absl::FailedPreconditionError("the node is catching up on that stream; try again");
  if (copy.node.replicas_unwritable()) {
    copy.losses.emplace_back(
        "the node cannot store the others' streams, so it may lack batches that are delivered; ask another "
        "or, if none can, the one that has the most, with --shorten");
  }
  return absl::OkStatus();
}

std::string names_of(const auto& members, const Roster& draft) {
  std::vector<std::string> names;
  for (const std::uint32_t member : members) names.push_back(draft.name_of(member_at(member)));
  return fmt::format("{}", fmt::join(names, ", "));
}

void warn_of(std::string_view loss) {
  put("WARNING: {}. That is left out.\n", loss.substr(0, loss.find("; ")));
}

// No copy of a forked stream is whole, and with --trim all of them are to go.
void lose_of_a_history(Copy& copy, const Naming& naming, std::string loss) {
  if (naming.trim && copy.stream.forked()) return warn_of(loss);
  copy.losses.push_back(std::move(loss));
}

// What the node itself knows against its copy. That it stops at an invalid block is nothing of the kind: so
// may every copy, and the members say if theirs do not.
void note_flaws(Copy& copy, const Naming& naming, Purpose purpose) {
  if (copy.node.roster_conflict()) {
    copy.losses.emplace_back(
        "the node knows of a rival roster, under which the stream may have gone on; "
        "end that conflict first, or leave it out with --shorten");
  }
  if (copy.stream.forked()) {
    lose_of_a_history(copy, naming,
                      "the stream has forked, so members may have read another history; "
                      "choose the one that is to stand, and ask a node that has it, with --shorten");
  }
  if (copy.stream.damaged_bytes() > 0 && !naming.trim && purpose != Purpose::kToGiveUp) {
    copy.losses.emplace_back(
        "the node's copy is damaged, so there may be a part that nobody can supply; "
        "wait until it is mended, ask another node, or name it all the same with --shorten");
  }
}

// It cannot wait for everybody: any member could keep silent.
absl::Status check_others(Copy& copy, const v1::CompareCopiesResponse& others, const Roster& draft,
                          const Naming& naming) {
  const std::string silent = names_of(others.silent(), draft);
  if (2 * others.silent_size() >= copy.node.members_size())
    return absl::FailedPreconditionError(
        fmt::format("the node must hear a majority that has its roster, but does not hear {}", silent));
  for (const auto& [members, what] :
       {std::pair{&others.ahead(), "more"}, std::pair{&others.astray(), "another history"}}) {
    if (members->empty()) continue;
    const std::string loss = fmt::format(
        "by their own word, these hold {} of the stream: {}; ask one of them, or leave that out with "
        "--shorten",
        what, names_of(*members, draft));
    lose_of_a_history(copy, naming, loss);
  }
  if (naming.trim && others.behind_size() > 0) {
    lose_of_a_history(copy, naming,
                      fmt::format("--trim would erase for good what these have not got yet, so their readers "
                                  "would never get it: {}; close the stream without it "
                                  "and trim once they have caught up, or give that up with --shorten",
                                  names_of(others.behind(), draft)));
  }
  if (!silent.empty() && naming.trim) {
    copy.losses.push_back(
        fmt::format("the node does not hear {}, and --trim would erase for good what only they hold, and "
                    "what they lack; wait "
                    "for them, or give that up with --shorten",
                    silent));
  } else if (!silent.empty()) {
    put("WARNING: the node does not hear {}. What only they hold of the stream is left out; if there is any, "
        "propose this again, at a node that has it.\n",
        silent);
  }
  return absl::OkStatus();
}

absl::StatusOr<v1::CompareCopiesResponse> compare_copies(const Copy& copy, const Naming& naming) {
  constexpr Duration kTimeout = 3min;  // well over a lease of the largest network
  const absl::StatusOr<client::Node> node = naming.target.connect(kTimeout);
  TALLYRUN_TRY(node);
  absl::StatusOr<v1::CompareCopiesResponse> others = node->compare_copies(copy.origin);
  if (!others.ok()) return naming.target.explain(others.status());
  return others;
}

// Shows that the stream may end where the copy does, and brings its tip up to date.
absl::Status show_fit_for_end(Copy& copy, const Roster& draft, const Naming& naming) {
  TALLYRUN_TRY(check_is_current(copy, draft));
  TALLYRUN_TRY(check_keeps_up(copy));
  note_flaws(copy, naming, Purpose::kToEnd);
  const absl::StatusOr<v1::CompareCopiesResponse> others = compare_copies(copy, naming);
  TALLYRUN_TRY(others);
  const absl::StatusOr<ledger::Tip> tip = rpc::from_message(others->tip());
  TALLYRUN_TRY(tip);
  copy.tip = *tip;
  return check_others(copy, *others, draft, naming);
}

// That a copy is longer is not enough: an old disk may end in blocks that were lost, and replaced since. What
// is trimmed, every member has had.
absl::Status check_leads_through(const Copy& copy, const ledger::Tip& tip, const Naming& naming) {
  if (tip == copy.tip) return absl::OkStatus();
  const ledger::Position named = ledger::Position::at(tip);
  const absl::StatusOr<ledger::Position> held = ask_for_position(copy, named.next, naming);
  if (held.ok() ? named.may_be_after(held->hash) && ledger::mark_of(held->hash) == tip.mark
                : absl::IsOutOfRange(held.status()))
    return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "the node's copy does not go on from batch {} of {} as the roster names it: {}", named.next - 1,
      copy.stream.name(), held.ok() ? "it is of another history" : std::string{held.status().message()}));
}

absl::StatusOr<const ledger::Member*> origin_of(const Copy& copy, const Roster& draft) {
  if (const ledger::Member* member = draft.find_present_or_former(copy.origin)) return member;
  return absl::NotFoundError("the roster has no member " + copy.stream.name());
}

absl::Status close_at(Copy& copy, Roster& draft, const Naming& naming) {
  ledger::StreamEnd end{copy.tip, naming.trim};
  if (copy.tip.mark != ledger::mark_of(copy.tip.hash)) {
    const absl::StatusOr<ledger::Position> last = ask_for_position(copy, copy.tip.next_sequence, naming);
    TALLYRUN_TRY(last);
    end.last_read = last->hash;
  }
  const absl::Status keeps_all = node::close_stream(draft, copy.origin, end, /*may_shorten=*/false);
  if (keeps_all.ok()) return keeps_all;
  TALLYRUN_TRY(node::close_stream(draft, copy.origin, end, /*may_shorten=*/true));
  copy.lose_unless(keeps_all);
  return absl::OkStatus();
}

absl::Status close_there(Copy& copy, Roster& draft, const Naming& naming) {
  const absl::StatusOr<const ledger::Member*> member = origin_of(copy, draft);
  TALLYRUN_TRY(member);
  if (draft.parent.roster == nullptr || draft.parent.roster->find(copy.origin) != nullptr) {
    return absl::FailedPreconditionError(
        fmt::format("{} is still a member, and may still save; apply its removal first, and close its stream "
                    "in the next proposal",
                    (*member)->name));
  }
  if (copy.is_own()) return absl::FailedPreconditionError("a removed member has no say; ask a member's node");
  TALLYRUN_TRY(show_fit_for_end(copy, draft, naming));
  // The signers must see where the voters have ended it.
  const auto parent = with_votes(draft.parent.roster, votes_of(copy.roster));
  TALLYRUN_TRY(parent);
  draft.parent.roster = *parent;
  const ledger::Withdrawals withdrawn = ledger::Withdrawals::of(copy.roster, copy.origin);
  if (withdrawn.removal && copy.tip.offset > withdrawn.removal->tip.offset &&
      copy.stream.next_committed() <= withdrawn.removal->tip.next_sequence)
    return absl::FailedPreconditionError("the node is dropping what lies beyond the stream's end; try again");
  if (!withdrawn.end || (withdrawn.end->tip != copy.tip && !(*member)->end)) {
    copy.losses.push_back(fmt::format(
        "{}, so ledgers may have read more than this copy; {}, or let the recovery quorum sign this end, "
        "with "
        "--shorten",
        withdrawn.end ? "the voters have ended the stream elsewhere" : "the voters have not ended the stream",
        withdrawn.end ? "ask another node" : "wait for them"));
  }
  const std::optional<ledger::StreamEnd>& end = (*member)->end;
  if (end && copy.tip.offset >= end->tip.offset)
    copy.lose_unless(check_leads_through(copy, end->tip, naming));
  return close_at(copy, draft, naming);
}

absl::Status release_there(Copy& copy, Roster& draft, const Naming& naming) {
  TALLYRUN_TRY(check_is_current(copy, draft));
  if (!copy.stream.handed_over()) {
    return absl::FailedPreconditionError(fmt::format(
        "{} has not handed over its stream to this node yet; apply `roster leave` first, and see its status",
        naming.member));
  }
  note_flaws(copy, naming, Purpose::kToEnd);
  if (!copy.losses.empty()) return absl::FailedPreconditionError("that takes `roster remove`");
  return node::remove_member(draft, naming.member);
}

absl::Status retire_there(Copy& copy, Roster& draft, const Naming& naming) {
  const absl::StatusOr<const ledger::Member*> member = origin_of(copy, draft);
  TALLYRUN_TRY(member);
  if (draft.find(copy.origin) == nullptr && !copy.stream.has_end_sequence())
    return absl::FailedPreconditionError(fmt::format("the stream of {} must be closed first", naming.member));
  if (std::ranges::count(copy.roster.keys_of(copy.origin), (*member)->key()) > 0)
    return node::retire_keys(draft, copy.origin);
  return absl::FailedPreconditionError(fmt::format(
      "{} still signs with the key that would be retired; apply its new key first, and retire the "
      "old one in the next proposal",
      naming.member));
}

// Such batches would be erased undelivered, or turn out lost and be replaced.
bool may_only_origin_have(const Copy& copy, const ledger::Tip& floor) {
  const auto holds_all = [&](const v1::MemberStatus& it) {
    return it.id() != copy.node.member() && it.live() && it.own_bytes_unheld() == 0;
  };
  const bool is_at_end =
      floor.height >= copy.tip.height && floor.next_sequence > copy.stream.first_sequence();
  return copy.is_own() && is_at_end &&
         (copy.node.state() != "serving" || std::ranges::none_of(copy.node.members(), holds_all));
}

// A floor halts whoever has another history. Nothing beyond it is lost, so it matters not who has more.
absl::Status show_fit_for_floor(Copy& copy, const ledger::Tip& floor, const Roster& draft,
                                const Naming& naming) {
  note_flaws(copy, naming, Purpose::kToGiveUp);
  if (may_only_origin_have(copy, floor)) {
    copy.losses.emplace_back(
        "only the origin may have its last batches, and a floor would erase them undelivered; ask a member "
        "that has them or, if none does, move the origin log aside and give it to `tallyrun resubmit`, or "
        "give them up with --shorten");
  }
  const absl::StatusOr<v1::CompareCopiesResponse> others = compare_copies(copy, naming);
  TALLYRUN_TRY(others);
  if (!others->astray().empty()) {
    copy.losses.push_back(
        fmt::format("by their own word, these hold another history: {}; ask one of them, or leave that out "
                    "with --shorten",
                    names_of(others->astray(), draft)));
  }
  if (!others->silent().empty()) {
    put("WARNING: the node does not hear {}. If they have another history, this halts the stream.\n",
        names_of(others->silent(), draft));
  }
  return absl::OkStatus();
}

// The node need not be ready: the floor may be just what it waits for.
absl::Status set_floor_there(Copy& copy, Roster& draft, const Naming& naming) {
  const absl::StatusOr<client::Node> node = naming.target.connect();
  TALLYRUN_TRY(node);
  const absl::StatusOr<v1::GetCheckpointResponse> answer = node->checkpoint(copy.origin, naming.at_end);
  if (!answer.ok()) return naming.target.explain(answer.status());
  const absl::StatusOr<ledger::Checkpoint> floor = ledger::parse_checkpoint(as_bytes(answer->checkpoint()));
  if (!floor.ok() || floor->origin != copy.origin || !floor->is_sound(draft.network))
    return absl::DataLossError("the node's answer is no checkpoint of that stream in this network");
  TALLYRUN_TRY(show_fit_for_floor(copy, floor->tip, draft, naming));
  return node::set_floor(draft, *floor);
}

// `--shorten` accepts all losses at once. So a refusal lists them all, and so do the warnings.
absl::Status name_with(absl::Status (*edit)(Copy&, Roster&, const Naming&), Roster& draft,
                       const Naming& naming) {
  absl::StatusOr<Copy> copy = ask_node(draft, naming);
  TALLYRUN_TRY(copy);
  const absl::Status outcome = edit(*copy, draft, naming);
  if (naming.shorten && outcome.ok()) std::ranges::for_each(copy->losses, warn_of);
  if (naming.shorten || copy->losses.empty()) return outcome;
  copy->lose_unless(outcome);
  return absl::FailedPreconditionError(fmt::format("{}", fmt::join(copy->losses, "\nalso: ")));
}

}  // namespace

// The voters take a few seconds after a removal.
absl::Status close_stream(Roster& draft, const Naming& naming) {
  constexpr int kLooksMax = 50;
  for (int looks = 0; looks < kLooksMax && !naming.shorten; ++looks) {
    const absl::StatusOr<Copy> copy = ask_node(draft, naming);
    if (!copy.ok() || !copy->stream.frozen()) break;
    std::this_thread::sleep_for(200ms);
  }
  return name_with(close_there, draft, naming);
}
absl::Status release(Roster& draft, const Naming& naming) { return name_with(release_there, draft, naming); }
absl::Status retire_keys(Roster& draft, const Naming& naming) {
  return name_with(retire_there, draft, naming);
}
absl::Status set_floor(Roster& draft, const Naming& naming) {
  return name_with(set_floor_there, draft, naming);
}

}  // namespace tallyrun::cli
