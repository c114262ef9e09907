#include "cli/input.h"

#include <fmt/core.h>
#include <unistd.h>

#include "base/read.h"
#include "base/try.h"
#include "cli/stop.h"

namespace tallyrun::cli {
namespace {

constexpr const char* kStandardInput = "standard input";

absl::Status check_size(std::size_t size, std::size_t bytes_max, const std::string& name) {
  if (size > 0 && size <= bytes_max) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format("{} is {}: a batch has from 1 to {} bytes", name,
                                                size == 0 ? "empty" : "too long", bytes_max));
}

absl::StatusOr<std::vector<std::string>> read_payloads(const Input& input, std::size_t bytes_max) {
  std::vector<std::string> payloads;
  const auto add = [&](absl::StatusOr<std::string> payload, const std::string& name) -> absl::Status {
    TALLYRUN_TRY(payload);
    return check_size(payloads.emplace_back(*std::move(payload)).size(), bytes_max, name);
  };
  for (const std::string& text : input.texts) TALLYRUN_TRY(add(text, "a text"));
  for (const std::filesystem::path& file : input.files) TALLYRUN_TRY(add(read_file(file, bytes_max), file));
  if (payloads.empty()) TALLYRUN_TRY(add(read_all(STDIN_FILENO, kStandardInput, bytes_max), kStandardInput));
  return payloads;
}

absl::Status for_each_line(std::size_t bytes_max, const Input::Use& use) {
  std::string line;
  std::size_t place = 1;
  for (bool open = true; open;) {
    TALLYRUN_TRY(await_input_or_stop(STDIN_FILENO));
    std::string piece;
    const absl::StatusOr<bool> more = read_more(STDIN_FILENO, kStandardInput, piece);
    TALLYRUN_TRY(more);
    open = *more;
    // The last line needs no newline.
    for (const char letter : open ? piece : "\n") {
      if (letter != '\n') {
        line += letter;
        if (line.size() > bytes_max + (letter == '\r' ? 1 : 0))
          return check_size(line.size(), bytes_max, "a line");
      } else {
        if (line.ends_with('\r')) line.pop_back();
        if (!line.empty()) TALLYRUN_TRY(use(place, std::exchange(line, {})));
        ++place;
      }
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status Input::for_each(std::size_t bytes_max, const Use& use) const {
  if (lines) return for_each_line(bytes_max, use);
  absl::StatusOr<std::vector<std::string>> payloads = read_payloads(*this, bytes_max);
  TALLYRUN_TRY(payloads);
  std::size_t place = 0;
  for (std::string& payload : *payloads) TALLYRUN_TRY(use(++place, std::move(payload)));
  return absl::OkStatus();
}

}  // namespace tallyrun::cli
