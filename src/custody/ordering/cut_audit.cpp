#include "custody/ordering/cut_audit.h"

#include <fmt/format.h>

#include <cinttypes>

#include "custody/keeping/orphan_files.h"
#include "custody/keeping/records.h"
#include "order/page.h"
#include "store/records.h"

namespace tallyrun::custody {
namespace {

// By their last cuts. A file that is newer than the open page may be torn, and the node writes it again.
std::map<std::uint64_t, std::string> names_up_to(store::FileSystem& files, const std::string& folder,
                                                 std::uint64_t open_from) {
  std::map<std::uint64_t, std::string> names;
  for (const std::string& name : files.list(folder).value_or(std::vector<std::string>{})) {
    std::uint64_t first = 0, last = 0;
    if (std::sscanf(name.c_str(), "%" SCNu64 "-%" SCNu64, &first, &last) == 2 && last <= open_from)
      names[last] = name;
  }
  return names;
}

// A node need keep no cut after which some batches are trimmed. Its own stream is in the other store, so of
// that only the floors tell.
bool is_needed(const order::Milestone& cut, const FloorsRecord& record, const ledger::Roster& roster,
               const store::Audit& streams) {
  std::vector<std::pair<MemberId, ledger::Tip>> passed{streams.beginnings.begin(), streams.beginnings.end()};
  for (const auto& [origin, floor] : record.floors) passed.emplace_back(origin, floor.checkpoint.tip);
  if (const ledger::Member* self = roster.find_present_or_former(streams.owner.member))
    passed.emplace_back(self->id, ledger::parse_checkpoint(self->floor).value_or(ledger::Checkpoint{}).tip);
  return std::ranges::none_of(passed, [&](const auto& it) {
    return it.second.next_sequence > ledger::kFirstSequence + cut.batches.of(it.first);
  });
}

}  // namespace

// It goes backwards from the open page, since each page proves the one before.
std::vector<std::string> audit_cuts(store::FileSystem& files, const std::string& directory,
                                    const ledger::Roster& roster, const store::Audit& streams) {
  store::Records records{files, directory};
  std::vector<std::string> warnings, problems;
  if (!records.load(store::Access::kRead, warnings).ok()) return {};  // the store's audit says so
  const std::optional<order::Page> open =
      order::parse_page(roster.network, records.get("order").value_or(Bytes{}));
  if (!open) return {};
  const auto floors =
      parse_record<FloorsRecord>(records.get(FloorsRecord::kName).value_or(Bytes{})).value_or(FloorsRecord{});
  std::optional<order::Milestone> proven = open->milestones.front();
  const auto check_gap_after = [&](std::uint64_t cut) {
    if (proven && cut < proven->number && is_needed(*proven, floors, roster, streams))
      problems.push_back(fmt::format("the cuts {} to {} are missing", cut + 1, proven->number));
  };
  const std::string folder = directory + "/order/";
  const std::map<std::uint64_t, std::string> names = names_up_to(files, directory + "/order", proven->number);
  for (auto it = names.rbegin(); it != names.rend(); ++it) {
    const auto& [last, name] = *it;
    check_gap_after(last);
    const Slice bytes = read_parcel(files, folder + name).value_or(Slice{});
    const std::optional<order::Page> page = order::parse_page(roster.network, bytes.view());
    if (!page || page->last.number != last ||
        (proven && proven->number == last && page->milestones.back() != proven))
      problems.push_back(fmt::format("order/{} is damaged or of another history", name));
    proven = page ? std::optional{page->milestones.front()} : std::nullopt;
  }
  check_gap_after(0);
  return problems;
}

}  // namespace tallyrun::custody
