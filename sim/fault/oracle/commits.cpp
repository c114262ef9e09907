#include "sim/fault/oracle/commits.h"

#include "sim/fault/oracle/progress.h"

namespace tallyrun::sim::fault {
namespace {

std::ptrdiff_t quorum_of(const ledger::Roster& roster) { return (2 * std::ssize(roster.voters()) + 2) / 3; }

}  // namespace

// A member that has skipped to a floor stands for all below it.
bool CommitOracle::has_quorum(const Entry& entry, const std::vector<const ledger::Roster*>& rosters) {
  std::set<MemberId> holders;
  for (const Entry& later : world_.chronicle.stream(entry.origin()).entries) {
    if (!later.descends_from(entry)) continue;
    if (later.trimmed || later.is_decreed) return true;
    holders.insert(later.synced_by.begin(), later.synced_by.end());
  }
  const auto may_vote = [&](MemberId voter) {
    return holders.contains(voter) || world_.oracle.record(voter).has_lied;
  };
  return std::ranges::any_of(rosters, [&](const ledger::Roster* roster) {
    return std::ranges::count_if(roster->voters(), may_vote) >= quorum_of(*roster);
  });
}

// Without liars, fewer than a quorum of disks may go back before all have caught up again. With any, two
// quorums must share a voter that is honest and has kept its disk. An old disk that is declared current is
// a liar. A damaged one has only gone back.
bool CommitOracle::exceeds_bound(std::optional<MemberId> forker) {
  const auto misleads = [&](MemberId voter) {
    const Record& record = world_.oracle.record(voter);
    return record.has_lied || record.vouched_for_at >= 0s || voter == forker;
  };
  const auto is_unreliable = [&](MemberId voter) {
    const Record& record = world_.oracle.record(voter);
    return misleads(voter) || record.last_harm() >= all_current_at_;
  };
  const auto is_lost = [&](MemberId voter) {
    return is_unreliable(voter) || !world_.registry.is_member(voter);
  };
  return std::ranges::any_of(world_.registry.issued(), [&](const ledger::Roster* roster) {
    const std::vector<MemberId> voters = roster->voters();
    const std::ptrdiff_t quorum = quorum_of(*roster), overlap = 2 * quorum - std::ssize(voters);
    return roster->version >= all_current_under_ && std::ranges::count_if(voters, is_unreliable) >= overlap &&
           (std::ranges::any_of(voters, misleads) || std::ranges::count_if(voters, is_lost) >= quorum);
  });
}

bool CommitOracle::is_beyond_bound() { return was_beyond_bound_ |= exceeds_bound(std::nullopt); }

// An origin that has signed two histories is a liar on that stream, though its own votes are honest.
bool CommitOracle::is_beyond_bound(MemberId origin) {
  if (world_.saboteur.has_signed_two_histories(origin) && world_.chronicle.stream(origin).may_fork() &&
      exceeds_bound(origin))
    forked_beyond_bound_.insert(origin);
  return is_beyond_bound() || forked_beyond_bound_.contains(origin);
}

bool CommitOracle::is_excused(const Entry& committed) {
  const auto ends_before = [&](const ledger::Roster* roster) {
    const ledger::Member* origin = roster->find_present_or_former(committed.origin());
    if (origin == nullptr || !origin->end) return false;
    const Entry* last = world_.chronicle.find_block(origin->end->tip);
    return last == nullptr || !last->descends_from(committed);
  };
  return world_.trace.limit(is_beyond_bound(committed.origin()),
                            "a commit was forgotten, beyond the bound") ||
         world_.trace.limit(std::ranges::any_of(world_.registry.enacted()->chain(), ends_before),
                            "a stream was closed before a commit");
}

bool CommitOracle::may_be_committed(const Entry& entry) {
  return has_quorum(entry, world_.registry.issued());
}

bool CommitOracle::on_abandoned(const Entry& entry) {
  const Entry* highest = highest_[entry.origin()];
  world_.trace.expect(highest == nullptr || !highest->descends_from(entry) || is_excused(entry),
                      "nothing committed is lost", "{} goes on without its block {}", entry.origin(),
                      entry.height());
  return is_beyond_bound() && may_be_committed(entry);
}

// Once its voters decide alone, a quorum of them has had all that is committed, but for streams that have
// forked or were erased.
void CommitOracle::check_handover(MemberId member) {
  const std::shared_ptr<const ledger::Roster> roster = world_.machine(member).engine().roster();
  if (!handed_over_.insert(roster->version).second) return;
  for (const auto& [origin, entry] : highest_) {
    const Stream& stream = world_.chronicle.stream(origin);
    if (entry == nullptr || stream.may_fork() || roster->version != world_.registry.roster()->version)
      continue;
    world_.trace.expect(has_quorum(*entry, {roster.get()}) || is_excused(*entry), "voters hand over",
                        "{} goes by the voters of roster {} alone, of whom too few have had block {} of {}",
                        member, roster->version, entry->height(), origin);
  }
}

void CommitOracle::on_status(MemberId member, const custody::Status& status) {
  const Machine& machine = world_.machine(member);
  const Record& record = world_.oracle.record(member);
  for (const custody::StreamStatus& told : status.streams) {
    if (told.current) current_on_[{member, told.origin}] = machine.started_at();
    const auto later = history_[told.origin].lower_bound(machine.started_at());
    if (!told.current || later == history_[told.origin].begin() || record.has_lied) continue;
    const Entry &owed = *std::prev(later)->second, *end = world_.chronicle.find_block(told.tip);
    const bool holds_it = end != nullptr ? end->descends_from(owed) : told.tip.height >= owed.height();
    world_.trace.expect(holds_it || is_excused(owed), "a node catches up before it votes",
                        "{} is current on {} without block {}, which was committed before its start", member,
                        told.origin, owed.height());
  }
  if (!status.in_handover && !record.has_lied) check_handover(member);
  if (status.in_handover || !std::ranges::all_of(status.streams, &custody::StreamStatus::current)) return;
  current_on_all_[member] = {machine.started_at(), status.roster_version};
  const auto has_caught_up = [&](MemberId it) {
    return current_on_all_.contains(it) &&
           current_on_all_[it].run_began > world_.oracle.record(it).last_harm();
  };
  if (!std::ranges::all_of(world_.members(), has_caught_up) || is_beyond_bound()) return;
  for (const MemberId origin : world_.saboteur.members()) is_beyond_bound(origin);  // while that can be told
  all_current_at_ = world_.timeline.now();
  all_current_under_ = status.roster_version;
  for (const MemberId it : world_.members())
    all_current_under_ = std::min(all_current_under_, current_on_all_[it].roster_version);
}

void CommitOracle::on_committed(MemberId member, const ledger::Digest& hash) {
  Trace& trace = world_.trace;
  const Entry* entry = world_.chronicle.find_block(ledger::Tip{.hash = hash});
  if (world_.oracle.record(member).has_lied || checked_.contains(entry) ||
      !trace.expect(entry != nullptr, "a commit is true", "{} has committed a block that nobody signed",
                    member))
    return;
  checked_.insert(entry);
  trace.count("answer: committed");
  trace.say(Detail::kBatches, "{} has committed block {} of {}{}", member, entry->height(), entry->origin(),
            world_.chronicle.stream(entry->origin()).has(*entry) ? "" : ", off its chain");
  trace.expect(has_quorum(*entry, world_.registry.issued()), "a commit is true",
               "{} has committed block {} of {}, which only {} had synced", member, entry->height(),
               entry->origin(), entry->synced_by.size());
  const Entry*& highest = highest_[entry->origin()];
  if (highest == nullptr || entry->descends_from(*highest))
    history_[entry->origin()][world_.timeline.now()] = highest = entry;
  check_boundary(entry->origin());
  trace.expect(highest->descends_from(*entry) ||
                   trace.limit(is_beyond_bound(entry->origin()), "commits differ, beyond the bound"),
               "committed readers agree", "{} has committed a block {} of {} that is of another history",
               member, entry->height(), entry->origin());
}

void CommitOracle::on_other_history(MemberId member, MemberId origin, const ledger::Position& read) {
  const Entry* last = world_.chronicle.find_block(ledger::Tip{.hash = read.hash});
  world_.trace.expect(world_.oracle.record(member).has_lied || (last != nullptr && is_excused(*last)),
                      "nothing committed is taken back", "{} disowns what it has committed of {}", member,
                      origin);
}

void CommitOracle::on_halt(MemberId member, MemberId origin) {
  world_.trace.expect(world_.trace.limit(is_beyond_bound(origin), "a commit was void, beyond the bound"),
                      "nothing committed is taken back", "{} says that a commit of {} is void", member,
                      origin);
  world_.oracle.record(member).halted_at_commits.insert(origin);
}

void CommitOracle::on_certificate(MemberId member, const quorum::Certificate& certificate) {
  if (world_.oracle.record(member).has_lied) return;
  world_.trace.count("answer: a certificate");
  const absl::Status verdict =
      quorum::verify(certificate, *world_.machine(member).engine().roster()).status();
  world_.trace.expect(verdict.ok(), "a certificate is true", "of one from {}, {}", member,
                      verdict.ToString());
  for (const auto& [origin, sealed] : certificate.streams) {
    const Entry* entry = world_.chronicle.find_block(sealed.tip);
    world_.trace.expect(entry != nullptr && entry->tip == sealed.tip, "a certificate is true",
                        "one from {} has a false tip of {}", member, origin);
    on_committed(member, sealed.tip.hash);
  }
}

void CommitOracle::on_signed(MemberId voter, MemberId origin, std::uint64_t height) {
  const auto is_committed = [&](const Entry& entry) {
    return entry.height() == height && has_quorum(entry, world_.registry.issued());
  };
  world_.trace.expect(world_.oracle.record(voter).hostile ||
                          std::ranges::any_of(world_.chronicle.stream(origin).entries, is_committed),
                      "a certificate is true", "{} has signed for block {} of {}, which no quorum has", voter,
                      height, origin);
}

// It has kept its disks and its mark since it was last current, whatever it says now.
bool CommitOracle::is_intact(MemberId voter, MemberId origin) {
  const Record& record = world_.oracle.record(voter);
  const Moment in_doubt_from = std::max(record.last_harm(), record.booted_at);
  if (record.vouched_for_at >= 0s) return false;  // it may have been current by mistake, and found that out
  const auto current = current_on_.find({voter, origin});
  return in_doubt_from < 0s || (current != current_on_.end() && current->second > in_doubt_from);
}

// That takes every voter, or a quorum with enough in it that have forgotten nothing.
bool CommitOracle::can_voters_catch_up(const ledger::Roster& newest, MemberId origin,
                                       const std::vector<custody::Status>& statuses) {
  const std::vector<MemberId> running = world_.running();
  std::set<MemberId> answering, intact;
  for (std::size_t place = 0; place < running.size(); ++place) {
    if (world_.saboteur.controls(running[place])) continue;
    answering.insert(running[place]);
    if (stream_in(statuses[place], origin).current || is_intact(running[place], origin))
      intact.insert(running[place]);
  }
  const auto suffices = [&](const ledger::Roster* roster) {
    const std::vector<MemberId> voters = roster->voters();
    const auto among = [&](const std::set<MemberId>& members) {
      return std::ranges::count_if(voters, [&](MemberId voter) { return members.contains(voter); });
    };
    const auto present =
        std::ranges::count_if(voters, [&](MemberId it) { return newest.find(it) != nullptr; });
    return among(answering) == present || (among(answering) >= quorum_of(*roster) &&
                                           among(intact) > std::ssize(voters) - quorum_of(*roster));
  };
  return std::ranges::any_of(statuses, &custody::Status::in_handover)
             ? std::ranges::all_of(newest.chain(), suffices)
             : suffices(&newest);
}

bool CommitOracle::has_working_quorum(MemberId origin) {
  std::vector<custody::Status> statuses;
  for (const MemberId member : world_.running()) statuses.push_back(world_.machine(member).status().custody);
  return can_voters_catch_up(*world_.registry.enacted(), origin, statuses);
}

std::string CommitOracle::lack_of_commits() {
  const std::vector<MemberId> running = world_.running();
  const ledger::Roster& roster = *world_.registry.roster();
  const auto votes = [&](MemberId member) {
    return roster.find(member)->voter && !world_.saboteur.controls(member);
  };
  if (std::ranges::count_if(running, votes) < quorum_of(roster)) return "";

  std::vector<custody::Status> statuses;
  for (const MemberId member : running) statuses.push_back(world_.machine(member).status().custody);
  quorum::Tips held;
  for (const ledger::Member* origin : roster.everybody()) {
    const ledger::Tip tip = stream_in(statuses.front(), origin->id).tip;
    const auto holds_it = [&](const custody::Status& status) {
      const custody::StreamStatus told = stream_in(status, origin->id);
      return told.tip == tip && !told.forked && told.damaged_bytes == 0 &&
             (told.frozen || told.next_offered == tip.next_sequence);
    };
    // Whether they ought to is the other oracle's business.
    if (!std::ranges::all_of(statuses, holds_it)) continue;
    const Entry *highest = highest_[origin->id], *end = world_.chronicle.find_block(tip);
    if (highest != nullptr && (end == nullptr || !end->descends_from(*highest))) {
      if (is_excused(*highest)) continue;
      return fmt::format("block {} of {} was committed, and is lost", highest->height(), origin->id);
    }
    if (world_.trace.limit(!can_voters_catch_up(roster, origin->id, statuses),
                           "too few voters could show that they are current"))
      continue;
    if (std::ranges::any_of(statuses, [&](const auto& it) { return stream_in(it, origin->id).frozen; }))
      return fmt::format("the stream of {} stays frozen", origin->id);
    const auto lags = [&](const custody::Status& it) { return !stream_in(it, origin->id).current; };
    if (const auto laggard = std::ranges::find_if(statuses, lags); laggard != statuses.end())
      return fmt::format("{} never becomes current on {}", running[laggard - statuses.begin()], origin->id);
    const Record& its = world_.oracle.record(origin->id);
    const bool has_opened = its.served_in_run == world_.machine(origin->id).run() && !its.has_lied &&
                            (its.key_retired_at < 0s || its.key_retired_at < its.served_at);
    const ledger::Tip committed = highest != nullptr ? highest->tip : ledger::Tip{};
    const bool tail_waits =
        world_.trace.limit(world_.registry.is_member(origin->id) && !has_opened && committed != tip,
                           "a tail waited for its origin to start");
    held[origin->id] = tail_waits ? committed : tip;
    if (std::string lack = lack_in_stream(origin->id, held[origin->id]); !lack.empty()) return lack;
  }
  if (held.size() < roster.everybody().size()) return "";
  for (CommittedClient& client : world_.committed_clients) {
    if (std::ranges::count(running, client.home()) > 0 && !world_.saboteur.controls(client.home()) &&
        !client.has_cut(held))
      return fmt::format("{} gives no present cut: {}", client.home(), client.last_error().ToString());
  }
  return "";
}

std::string CommitOracle::lack_in_stream(MemberId origin, const ledger::Tip& held) {
  const std::vector<MemberId> running = world_.running();
  for (const CommittedClient& client : world_.committed_clients) {
    if (std::ranges::count(running, client.home()) > 0 && !world_.saboteur.controls(client.home()) &&
        client.next(origin) < held.next_sequence)
      return fmt::format(
          "{} offers what is committed before {}, and its reader is at batch {} of {}, and not at {}",
          client.home(), stream_in(world_.machine(client.home()).status().custody, origin).next_committed,
          client.next(origin), origin, held.next_sequence);
  }
  return "";
}

}  // namespace tallyrun::sim::fault
