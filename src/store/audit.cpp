#include "store/audit.h"

#include <fmt/format.h>

#include "base/try.h"
#include "ledger/boundary.h"
#include "ledger/validity.h"
#include "store/blocks.h"
#include "store/opener.h"
#include "store/orphans.h"
#include "store/records.h"

namespace tallyrun::store {
namespace {

constexpr std::size_t kProblemsMax = 100;

class StreamAuditor {
 public:
  StreamAuditor(Log& log, MemberId origin, const ledger::Roster& roster, Audit& audit)
      : log_{log},
        origin_{origin},
        member_{roster.find_present_or_former(origin)},
        roster_{roster},
        audit_{audit} {}

  absl::Status run(const Omission& omitted) {
    const Extent extent = log_.catalog.extent(origin_);
    if (!member_) complain("its origin is not in the roster");
    tip_ = audit_.beginnings[origin_] = extent.begin;
    for (Offset offset = extent.begin.offset; offset < extent.end.offset;) {
      const absl::StatusOr<std::vector<StoredBlock>> blocks =
          read_blocks(log_, origin_, &Place::offset, offset, 1 << 20);
      if (absl::IsDataLoss(blocks.status()) || is_refusal(blocks.status())) {
        const bool is_omitted = omitted.begin.offset <= offset && offset < omitted.end.offset;
        offset = is_omitted ? skip(omitted) : skip_damage(offset, blocks.status());
        continue;
      }
      TALLYRUN_TRY(blocks);
      if (blocks->empty()) break;
      for (const StoredBlock& block : *blocks) check(block);
      offset = blocks->back().range().end;
    }
    if (tip_ && tip_->hash != extent.end.hash) complain("it does not end as the manifest says");
    for (const StoredBlock& block : log_.only_carried) {
      if (block.header.origin != origin_) continue;
      audit_.notes.push_back(
          fmt::format("{}: block {} is torn or damaged in its segment, and whole in a carried copy", name(),
                      block.header.height));
      check(block);
    }
    end_chain();
    if (version_max_ > roster_.version) {
      complain(fmt::format("it names roster {}, so its producers cannot be checked with roster {}",
                           version_max_, roster_.version));
    }
    return absl::OkStatus();
  }

 private:
  std::string name() const {
    return fmt::format("stream {}{}", index_of(origin_), member_ ? " (" + member_->name + ")" : "");
  }

  void complain(const std::string& problem) {
    if (audit_.problems.size() < kProblemsMax) audit_.problems.push_back(name() + ": " + problem);
  }

  Offset skip(const Omission& omitted) {
    end_chain();
    audit_.notes.push_back(
        fmt::format("{}: the node has gone on without batches {} to {}, which were trimmed", name(),
                    omitted.begin.next_sequence, omitted.end.next_sequence - 1));
    tip_ = omitted.end;
    return omitted.end.offset;
  }

  Offset skip_damage(Offset offset, const absl::Status& read) {
    end_chain();
    // What follows may be damaged too, and only a read will tell.
    for (const Damage& damage : log_.catalog.unreadable()) {
      if (damage.origin != origin_ || offset < damage.range.begin || offset >= damage.range.end) continue;
      complain(fmt::format(
          "bytes {} to {} {}", offset, damage.range.end,
          is_refusal(read) ? "cannot be read just now, and may be intact" : "are damaged or missing"));
      return damage.range.end;
    }
    complain(fmt::format("the block at byte {} cannot be read: {}", offset, std::string{read.message()}));
    return UINT64_MAX;
  }

  void check(const StoredBlock& stored) {
    const ledger::HashedBlock block = ledger::hash_block(audit_.owner.network, stored);
    const std::uint64_t height = block.header.height;
    if (block.hash != stored.hash) complain(fmt::format("block {} does not match its hash", height));
    if (tip_ && !block.header.follows(*tip_)) {
      complain(fmt::format("block {} does not follow the one before", height));
      end_chain();
    }
    check_validity(block);
    tip_ = block.tip_after(tip_.value_or(ledger::Tip{}));
    last_seal_ = block.seal();
    audit_.blocks += 1;
    audit_.batches += block.batches.size();
    audit_.bytes += block.bytes.size();
  }

  // The numbers before a trimmed beginning are not known here, so only repeats among these blocks are found.
  void check_validity(const ledger::HashedBlock& block) {
    const std::uint64_t version = block.header.terms.roster_version;
    if (version < version_max_)
      complain(fmt::format("block {} goes back to roster {}", block.header.height, version));
    version_max_ = std::max(version_max_, version);
    for (std::size_t index = 0; index < block.batches.size(); ++index) {
      if (member_ && version <= roster_.version) {
        if (const ledger::BlockFlaw flaw = ledger::check_producer(block, index, *member_)) complain(*flaw);
      }
      const ledger::Number number = ledger::number_of(block.batches[index]);
      if (numbers_.find(number) == ledger::Known::kSaved)
        complain(fmt::format("batch {} repeats a number", block.header.first_sequence + index));
      numbers_.add(number);
    }
  }

  // The last signature of an unbroken chain vouches for all of it.
  void end_chain() {
    if (member_ && last_seal_ &&
        !last_seal_->signed_by(audit_.owner.network, keys_at(roster_, origin_, last_seal_->height))) {
      complain(fmt::format("block {} is not signed by its origin", last_seal_->height));
    }
    last_seal_.reset();
    tip_.reset();
  }

  Log& log_;
  MemberId origin_;
  const ledger::Member* member_;
  const ledger::Roster& roster_;
  Audit& audit_;
  std::optional<ledger::Tip> tip_;
  std::optional<ledger::Seal> last_seal_;
  std::uint64_t version_max_ = 0;  // that its blocks name
  ledger::SavedNumbers numbers_;
};

absl::Status audit_records(FileSystem& files, const std::string& directory, Audit& audit) {
  Records records{files, directory};
  TALLYRUN_TRY(records.load(Access::kRead, audit.notes));
  for (const std::string& name : records.names()) {
    if (!records.get(name).ok()) audit.problems.push_back(fmt::format("the record \"{}\" is lost", name));
  }
  audit.records = records.names();
  return absl::OkStatus();
}

// Of those that were set aside, the opening has made a note.
absl::Status look_for_orphans(FileSystem& files, const std::string& directory, Audit& audit) {
  const absl::StatusOr<std::vector<std::string>> names = files.list(directory);
  TALLYRUN_TRY(names);
  const auto is_orphan = [](const std::string& name) {
    return name.find(kOrphanInfix) != name.npos && !name.ends_with(kAsideSuffix);
  };
  if (std::ranges::none_of(*names, is_orphan)) return absl::OkStatus();
  audit.problems.push_back(fmt::format(
      "the segments *{}* may hold batches that the stream lacks; give this directory to `tallyrun "
      "resubmit`, and delete them once that has succeeded",
      kOrphanInfix));
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<Audit> audit(FileSystem& files, const std::string& directory, const ledger::Roster& roster,
                            const std::map<MemberId, Omission>& omissions) {
  Log log{files, {.directory = directory, .access = Access::kRead}};
  const absl::StatusOr<Findings> findings = open_log(log);
  TALLYRUN_TRY(findings);
  Audit audit{.owner = log.options().owner, .store = log.options().store, .notes = findings->warnings};
  if (audit.owner.network != roster.network) {
    return absl::FailedPreconditionError(directory + " belongs to another network than this roster");
  }
  if (findings->torn_bytes > 0 && log.only_carried.empty()) {
    audit.notes.push_back(fmt::format("{} bytes at the tail are torn or left over, and were never confirmed",
                                      findings->torn_bytes));
  }
  const std::vector<MemberId> held = log.catalog.origins();
  std::set<MemberId> origins{held.begin(), held.end()};
  for (const StoredBlock& block : log.only_carried) origins.insert(block.header.origin);
  for (const MemberId origin : origins) {
    const Omission omitted = omissions.contains(origin) ? omissions.at(origin) : Omission{};
    TALLYRUN_TRY(StreamAuditor(log, origin, roster, audit).run(omitted));
    audit.streams += 1;
  }
  TALLYRUN_TRY(audit_records(files, directory, audit));
  TALLYRUN_TRY(look_for_orphans(files, directory, audit));
  return audit;
}

}  // namespace tallyrun::store
