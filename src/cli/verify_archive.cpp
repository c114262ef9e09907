#include "cli/verify_archive.h"

#include <nlohmann/json.hpp>

#include "absl/time/time.h"
#include "base/try.h"
#include "cli/put.h"
#include "ledger/roster_file.h"
#include "node/in_parallel.h"

namespace tallyrun::cli {
namespace {

nlohmann::json check(const archiving::Reader& reader, MemberId origin) {
  nlohmann::json report{{"origin", index_of(origin)}, {"name", reader.roster().name_of(origin)}};
  const auto stream = reader.index().streams.find(origin);
  if (stream != reader.index().streams.end()) {
    report["first_sequence"] = stream->second.front().begin.tip.next_sequence;
    report["last_sequence"] = stream->second.back().end.tip.next_sequence - 1;
  }
  const absl::Status status =
      reader.read(origin, [](const ledger::HashedBlock&) { return absl::OkStatus(); });
  report["intact"] = status.ok();
  if (!status.ok()) report["problem"] = std::string{status.message()};
  if (const auto note = reader.index().trim_notes.find(origin);
      status.ok() && note != reader.index().trim_notes.end()) {
    report["trimmed_by"] = reader.roster().name_of(member_at(note->second.member()));
    report["trimmed_time_ms"] = note->second.time_ms();
  }
  return report;
}

std::string about_beginning(const nlohmann::json& report) {
  if (report["first_sequence"] == ledger::kFirstSequence) return "";
  if (!report.contains("trimmed_by")) return "; nothing shows why it lacks the earlier ones";
  const absl::Time time = absl::FromUnixMillis(report["trimmed_time_ms"]);
  return fmt::format("; {} had trimmed the earlier ones by {}", report["trimmed_by"].get<std::string>(),
                     absl::FormatTime("%Y-%m-%dT%H:%MZ", time, absl::UTCTimeZone()));
}

std::string verdict(const nlohmann::json& report) {
  if (report.contains("problem")) return "FAILED: " + report["problem"].get<std::string>();
  const ledger::Sequence first = report["first_sequence"], last = report["last_sequence"];
  if (last == 0) return "no batches";
  if (last < first)
    return fmt::format("no batches; the archive began after batch {}{}", last, about_beginning(report));
  return fmt::format("batches {} to {} are intact and committed{}", first, last, about_beginning(report));
}

}  // namespace

absl::StatusOr<archiving::Reader> open_archive(const std::filesystem::path& folder,
                                               const std::filesystem::path& roster_file) {
  if (roster_file.empty()) return absl::InvalidArgumentError("name the roster that you trust with --roster");
  absl::StatusOr<ledger::Roster> roster = ledger::read_roster_file(roster_file);
  TALLYRUN_TRY(roster);
  return archiving::Reader::open(folder, *std::move(roster));
}

absl::Status verify_archive(const std::filesystem::path& folder, const std::filesystem::path& roster_file,
                            bool json) {
  const absl::StatusOr<archiving::Reader> reader = open_archive(folder, roster_file);
  TALLYRUN_TRY(reader);
  const std::vector<MemberId> origins = reader->index().origins();
  std::vector<nlohmann::json> reports(origins.size());
  node::in_parallel(origins.size(),
                    [&](std::size_t index) { reports[index] = check(*reader, origins[index]); });

  if (json) {
    put("{}\n", nlohmann::json(reports).dump(2, ' ', false, nlohmann::json::error_handler_t::replace));
  } else {
    if (reports.empty()) put("the archive is empty\n");
    for (const nlohmann::json& report : reports)
      put("{}: {}\n", report["name"].get<std::string>(), verdict(report));
  }
  const auto failed =
      std::ranges::count_if(reports, [](const auto& report) { return report.contains("problem"); });
  if (failed == 0) return absl::OkStatus();
  return absl::DataLossError(fmt::format("{} of {} streams did not pass", failed, reports.size()));
}

}  // namespace tallyrun::cli
