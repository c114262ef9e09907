#include <fmt/format.h>

#include <filesystem>
#include <nlohmann/json.hpp>
#include <set>

#include "absl/strings/match.h"
#include "cli/commands.h"
#include "cli/put.h"
#include "cli/verify_archive.h"
#include "cli/verify_certificate.h"
#include "custody/delivering/omissions.h"
#include "custody/keeping/keeper.h"
#include "custody/keeping/orphan_files.h"
#include "custody/ordering/cut_audit.h"
#include "ledger/roster_file.h"
#include "node/config.h"
#include "node/identity.h"
#include "store/audit.h"
#include "store/records.h"

namespace tallyrun::cli {
namespace {

namespace fs = std::filesystem;

struct VerifyOptions {
  std::string path;
  std::string roster, payload;
  bool json = false, keys = false;
};

std::optional<fs::path> find_in_or_above(const fs::path& directory, const fs::path& name) {
  std::error_code error;
  for (fs::path above = fs::canonical(directory, error); above.has_filename(); above = above.parent_path()) {
    if (fs::exists(above / name, error)) return above / name;
  }
  return std::nullopt;
}

absl::StatusOr<ledger::Roster> find_roster(const VerifyOptions& options) {
  if (!options.roster.empty()) return ledger::read_roster_file(options.roster);
  if (const auto file = find_in_or_above(options.path, "roster.toml")) return ledger::read_roster_file(*file);
  return absl::NotFoundError(
      fmt::format("no roster.toml in or above {}; name one with --roster", options.path));
}

bool is_part_of_store(const fs::path& file) {
  const bool is_copy = file.extension() == ".0" || file.extension() == ".1" || file.extension() == ".2";
  return file.extension() == ".segment" ||
         (is_copy && (file.stem() == "manifest" || file.stem().string().starts_with("record-")));
}

// Where a node's other store is, if the two have their usual names.
std::optional<fs::path> partner_of(const fs::path& store) {
  if (store.filename() != "origin" && store.filename() != "replicas") return std::nullopt;
  return store.parent_path() / (store.filename() == "origin" ? "replicas" : "origin");
}

// Without the node's configuration, a store that is not there may just be on another disk.
bool is_due(const fs::path& store) {
  std::error_code ignored;
  const auto config = node::load_config(find_in_or_above(store.parent_path(), "node.toml").value_or(""));
  if (!config.ok()) return fs::exists(store, ignored);
  const auto is_configured = [&](const fs::path& path) {
    return fs::weakly_canonical(path, ignored) == fs::weakly_canonical(store, ignored);
  };
  return fs::exists(store, ignored) || is_configured(config->origin_log) || is_configured(config->replicas);
}

// One that has lost every file is no store any more, but must not be passed over.
void add_lost_stores(const fs::path& directory, std::set<std::string>& stores) {
  for (const std::string& store : std::set{stores}) {
    const std::optional<fs::path> partner = partner_of(store);
    if (!partner || store == directory || stores.contains(*partner)) continue;
    if (is_due(*partner)) {
      stores.insert(*partner);
    } else {
      put(stderr, "tallyrun: there is no {}; that store is lost, unless it is elsewhere\n",
          partner->string());
    }
  }
}

absl::StatusOr<std::set<std::string>> find_stores(const std::string& directory) {
  std::set<std::string> stores;
  std::error_code error, ignored;
  std::set<fs::path> entered{fs::canonical(directory, ignored)};
  for (fs::recursive_directory_iterator
           entry{directory, fs::directory_options::follow_directory_symlink, error},
       end;
       !error && entry != end; entry.increment(error)) {
    const fs::path& path = entry->path();
    if (is_part_of_store(path)) stores.insert(path.parent_path());
    if (entry->is_symlink(ignored) && !entry->exists(ignored))
      return absl::NotFoundError(path.string() + " leads nowhere; is its disk mounted?");
    if (!entry->is_directory(ignored)) continue;
    if (path.filename() == "lost+found" || !entered.insert(fs::canonical(path, ignored)).second)
      entry.disable_recursion_pending();
  }
  if (error) return absl::ErrnoToStatus(error.value(), "cannot search " + directory);
  add_lost_stores(directory, stores);
  if (stores.empty()) return absl::NotFoundError("no origin log or replica store in " + directory);
  return stores;
}

// To the store, a record that is blank or gone was never written. But a node writes this one before any
// block.
void check_own_record(const fs::path& directory, store::Audit& audit) {
  const std::string name{custody::Keeper::kRecord};
  std::error_code ignored;
  const bool was_written = audit.streams > 0 || fs::exists(directory / ("record-" + name + ".0"), ignored);
  if (audit.store == store::Store::kOrigin && was_written && std::ranges::count(audit.records, name) == 0)
    audit.problems.push_back(fmt::format("the record \"{}\" is blank or missing", name));
}

void check_orphans(const fs::path& directory, store::Audit& audit) {
  std::error_code missing;
  for (const fs::path& file : fs::directory_iterator{directory / "orphans", missing}) {
    if (file.extension() != ".blocks" && file.extension() != ".set-aside") continue;
    const absl::StatusOr<Slice> parcel = custody::read_parcel(store::posix_file_system(), file);
    if (!parcel.ok() || !custody::matches_its_name(file.string(), parcel->view()))
      audit.problems.push_back(fmt::format("orphans/{} is damaged or renamed", file.filename().string()));
  }
}

std::map<MemberId, store::Omission> omissions_in(const std::string& directory) {
  store::Records records{store::posix_file_system(), directory};
  std::vector<std::string> warnings;
  if (!records.load(store::Access::kRead, warnings).ok()) return {};
  return custody::parse_omissions(records.get(custody::OmissionsRecord::kName).value_or(Bytes{}));
}

void print(const std::string& directory, const store::Audit& audit) {
  put("{}: {}; {} streams, {} blocks, {} batches, {:.1f} MB\n", directory,
      audit.problems.empty() ? "intact" : "FAILED", audit.streams, audit.blocks, audit.batches,
      static_cast<double>(audit.bytes) / 1e6);
  for (const std::string& problem : audit.problems) put("  problem: {}\n", problem);
  for (const std::string& note : audit.notes) put("  note: {}\n", note);
}

nlohmann::json to_json(const std::string& directory, const store::Audit& audit) {
  return {{"directory", directory},     {"intact", audit.problems.empty()},
          {"streams", audit.streams},   {"blocks", audit.blocks},
          {"batches", audit.batches},   {"bytes", audit.bytes},
          {"problems", audit.problems}, {"notes", audit.notes}};
}

absl::Status verify_stores(const VerifyOptions& options) {
  const absl::StatusOr<std::set<std::string>> stores = find_stores(options.path);
  TALLYRUN_TRY(stores);
  const absl::StatusOr<ledger::Roster> file = find_roster(options);
  TALLYRUN_TRY(file);
  const auto in_file = std::make_shared<const ledger::Roster>(*file);

  nlohmann::json reports = nlohmann::json::array();
  std::size_t failed = 0;
  for (const std::string& directory : *stores) {
    const auto roster = node::roster_in_force(in_file, {directory});
    const absl::StatusOr<store::Audit> outcome =
        store::audit(store::posix_file_system(), directory, *roster, omissions_in(directory));
    if (absl::StrContains(outcome.status().message(), "locked by a running node")) {
      return absl::FailedPreconditionError(
          directory +
          " is in use, and was not checked; stop its node first. A running node checks its own stores");
    }
    store::Audit audit =
        outcome.value_or(store::Audit{.problems = {std::string{outcome.status().message()}}});
    if (outcome.ok()) check_own_record(directory, audit);
    check_orphans(directory, audit);
    for (std::string& problem : custody::audit_cuts(store::posix_file_system(), directory, *roster, audit))
      audit.problems.push_back(std::move(problem));
    failed += !audit.problems.empty();
    options.json ? reports.push_back(to_json(directory, audit)) : print(directory, audit);
  }
  if (options.json) put("{}\n", reports.dump(2, ' ', false, nlohmann::json::error_handler_t::replace));
  if (failed == 0) return absl::OkStatus();
  return absl::DataLossError(fmt::format(
      "{} of {} stores did not pass; a running node mends damage from its peers", failed, stores->size()));
}

absl::Status run_verify(const VerifyOptions& options) {
  if (options.path.empty() && !options.keys)
    return absl::InvalidArgumentError("name a certificate's file, an archive, or a directory of stores");
  if (!options.keys && options.payload.empty() && archiving::is_archive(options.path))
    return verify_archive(options.path, options.roster, options.json);
  std::error_code ignored;
  const bool is_file =
      options.path == "-" || (fs::exists(options.path, ignored) && !fs::is_directory(options.path, ignored));
  if (!is_file && !options.keys && options.payload.empty()) return verify_stores(options);

  // One that lies beside the certificate may have come with it, from a forger.
  if (options.roster.empty())
    return absl::InvalidArgumentError("name the roster that you trust with --roster");
  const absl::StatusOr<ledger::Roster> roster = ledger::read_roster_file(options.roster);
  TALLYRUN_TRY(roster);
  if (!options.keys) return verify_certificate(options.path, options.payload, *roster, options.json);
  print_keys(*roster);
  return absl::OkStatus();
}

}  // namespace

void add_verify(Commands& commands) {
  auto [command, options] = commands.add(
      "verify", "Check a certificate or an archive offline, or audit a stopped node's stores", run_verify);
  CLI::Option* path = command.add_option(
      "path", options.path,
      "A certificate's file, or - for standard input; an archive; or a store, or any directory above stores");
  CLI::Option* roster = command.add_option(
      "--roster", options.roster,
      "The network's roster; for stores, by default roster.toml in or above the directory");
  CLI::Option* payload =
      command
          .add_option("--payload", options.payload, "A file that must be the payload of the certified batch")
          ->check(CLI::ExistingFile);
  command
      .add_flag("--keys", options.keys,
                "Check only the roster, and print the keys and voters that it gives, as JSON")
      ->needs(roster)
      ->excludes(path, payload);
  command.add_flag("--json", options.json, "Print JSON");
  command.footer(
      "Each store is checked against the newer rosters that it holds, if they descend from that one.");
}

}  // namespace tallyrun::cli
