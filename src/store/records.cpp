#include "store/records.h"

#include <fmt/format.h>

#include <set>

#include "base/try.h"
#include "ledger/hex.h"

namespace tallyrun::store {
namespace {

constexpr std::string_view kPrefix = "record-";
constexpr unsigned kCopies = 2;

std::string file_name_of(std::string_view name) {
  std::string file_name{kPrefix};
  for (const char letter : name) {
    const bool plain = (letter >= 'a' && letter <= 'z') || (letter >= '0' && letter <= '9') || letter == '-';
    file_name += plain ? std::string{letter} : fmt::format("%{:02x}", static_cast<std::uint8_t>(letter));
  }
  return file_name;
}

// Empty for other files.
std::string name_of(std::string_view file_name) {
  if (!file_name.starts_with(kPrefix)) return "";
  std::string name;
  for (std::size_t at = kPrefix.size(); at < file_name.size() && file_name[at] != '.'; ++at) {
    std::array<std::uint8_t, 1> letter{static_cast<std::uint8_t>(file_name[at])};
    if (letter[0] == '%' && ledger::from_hex(file_name.substr(at + 1, 2), letter)) at += 2;
    name += as_text(letter);
  }
  return name;
}

}  // namespace

Records::Stored::Stored(FileSystem& files, const std::string& directory, std::string_view name)
    : mirror{files, directory, file_name_of(name), kCopies} {}

Records::Stored& Records::stored(std::string_view name) {
  const std::lock_guard guard{mutex_};
  return stored_.try_emplace(std::string{name}, files_, directory_, name).first->second;
}

absl::Status Records::load(Access access, std::vector<std::string>& warnings, Migration migrate) {
  std::set<std::string> names;
  TALLYRUN_TRY(files_.for_each_name(directory_, [&](std::string_view file) { names.insert(name_of(file)); }));
  names.erase("");

  for (const std::string& name : names) {
    const absl::StatusOr<Mirror::Found> found = stored(name).mirror.read();
    if (absl::IsNotFound(found.status())) continue;
    if (absl::IsDataLoss(found.status())) {
      warnings.emplace_back(found.status().message());
      values_[name] = found.status();
      continue;
    }
    TALLYRUN_TRY(found);
    for (const std::string& path : found->spoiled)
      warnings.push_back(path + " was torn or damaged; its twin is whole");
    for (const std::string& path : found->unread)
      warnings.push_back(path + " could not be read; its twin is whole");
    const absl::StatusOr<Bytes>& value = values_[name] = migrate(name, found->format, found->value);
    if (!value.ok()) {
      return absl::FailedPreconditionError(fmt::format("cannot use {}/{}: {}", directory_, file_name_of(name),
                                                       std::string{value.status().message()}));
    }
    // Also when the copies agree: the last run may have died, or failed, before the second was durable.
    if (access == Access::kRead) continue;
    const absl::Status renewed = stored(name).mirror.write_all(*value);
    // A run acts on this value, so no twin may be left that could give the next start another.
    const bool may_differ = found->has_older || !found->unread.empty();
    if (may_differ || !absl::IsResourceExhausted(renewed)) TALLYRUN_TRY(renewed);
  }
  return absl::OkStatus();
}

absl::Status Records::put(std::string_view name, ByteView value, Haste haste) {
  auto& [mutex, mirror] = stored(name);
  const std::lock_guard writing{mutex};
  TALLYRUN_TRY(haste == Haste::kQuick ? mirror.write(value, {.synced = 1, .and_one_unsynced = true})
                                      : mirror.write_all(value));
  const std::lock_guard guard{mutex_};
  values_[std::string{name}] = Bytes{value.begin(), value.end()};
  return absl::OkStatus();
}

absl::Status Records::settle() {
  for (const std::string& name : names()) {
    auto& [mutex, mirror] = stored(name);
    if (const std::unique_lock writing{mutex, std::try_to_lock}) TALLYRUN_TRY(mirror.settle());
  }
  return absl::OkStatus();
}

absl::Status Records::reserve(std::string_view name, std::size_t value_bytes) {
  auto& [mutex, mirror] = stored(name);
  const std::lock_guard writing{mutex};
  return mirror.reserve(value_bytes);
}

absl::StatusOr<Bytes> Records::get(std::string_view name) const {
  const std::lock_guard guard{mutex_};
  const auto found = values_.find(name);
  if (found == values_.end()) return absl::NotFoundError(fmt::format("there is no record \"{}\"", name));
  return found->second;
}

std::vector<std::string> Records::names() const {
  const std::lock_guard guard{mutex_};
  std::vector<std::string> names;
  for (const auto& [name, value] : values_) names.push_back(name);
  return names;
}

}  // namespace tallyrun::store
