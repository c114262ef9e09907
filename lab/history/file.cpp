#include "lab/history/file.h"

#include <fstream>

namespace tallyrun::lab {
namespace {

using Magic = std::array<char, 20>;
constexpr Magic kMagic{"tallyrun history 6\n"};

template <typename Value, typename Type>
concept Is = std::same_as<std::remove_const_t<Value>, Type>;

// Lists each type's fields once, for writing and reading alike.
template <typename File, typename Value>
void transfer(File& file, Value& value) {
  const auto fields = [&](auto&... each) { (transfer(file, each), ...); };
  if constexpr (std::is_trivially_copyable_v<Value>) {
    file.raw(value);
  } else if constexpr (Is<Value, History>) {
    fields(value.setup, value.roster, value.sites, value.events, value.emulator, value.clients,
           value.yardstick, value.start_unix_s, value.clock_error, value.notes);
  } else if constexpr (Is<Value, Setup>) {
    fields(value.scenario_text, value.seed, value.scale, value.load_factor, value.warmup_s, value.measure_s,
           value.coalesced_max, value.tentative, value.certificates, value.ordered, value.system,
           value.storage);
  } else if constexpr (Is<Value, SiteHistory>) {
    fields(value.recorded, value.offers, value.deliveries, value.tentative, value.retractions,
           value.certifications, value.disk_watched, value.durable, value.failures, value.plan_moves,
           value.usage, value.disk_bytes);
  } else if constexpr (Is<Value, Certification>) {
    fields(value.serial, value.at, value.certificate);
  } else if constexpr (Is<Value, Failure>) {
    fields(value.at, value.what);
  } else {
    file.size_of(value);
    for (auto& element : value) transfer(file, element);
  }
}

struct Output {
  std::ofstream stream;

  void raw(const auto& value) { stream.write(reinterpret_cast<const char*>(&value), sizeof value); }
  void size_of(const auto& list) { raw(std::uint64_t{list.size()}); }
};

struct Input {
  std::ifstream stream;
  std::uint64_t file_size = 0;

  void raw(auto& value) { stream.read(reinterpret_cast<char*>(&value), sizeof value); }
  void size_of(auto& list) {
    std::uint64_t size = 0;
    raw(size);
    if (size > file_size) stream.setstate(std::ios::failbit);
    if (stream) list.resize(size);
  }
};

}  // namespace

absl::Status write_history(const std::filesystem::path& path, const History& history) {
  Output file{std::ofstream{path, std::ios::binary}};
  file.raw(kMagic);
  transfer(file, history);
  return file.stream.flush() ? absl::OkStatus() : absl::InternalError("cannot write " + path.string());
}

absl::StatusOr<History> read_history(const std::filesystem::path& path) {
  std::error_code error;
  Input file{std::ifstream{path, std::ios::binary}, std::filesystem::file_size(path, error)};
  if (error) return absl::NotFoundError(path.string() + ": " + error.message());
  Magic magic{};
  file.raw(magic);
  if (magic != kMagic) return absl::InvalidArgumentError(path.string() + " is not a history of this version");
  History history;
  transfer(file, history);
  if (!file.stream) return absl::DataLossError(path.string() + " is cut short");
  return history;
}

}  // namespace tallyrun::lab
