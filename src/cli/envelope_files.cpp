#include "cli/envelope_files.h"

#include <fmt/core.h>
#include <unistd.h>

#include "clients/cpp/record_producer.h"
#include "store/file_system.h"

namespace tallyrun::cli {
namespace {

std::string write_envelope(std::uint64_t number, const std::string& envelope) {
  std::string name = fmt::format("unknown-batch-{}-XXXXXX", number);
  const int file = ::mkstemp(name.data());
  const bool is_kept = file >= 0 && ::write(file, envelope.data(), envelope.size()) == std::ssize(envelope) &&
                       ::fsync(file) == 0 && store::posix_file_system().sync_directory(".").ok();
  if (file >= 0) ::close(file);
  if (is_kept) return fmt::format("to find out, submit --repeat {} --file {}", number, name);
  if (file >= 0) ::unlink(name.c_str());
  return "its batch cannot be written to the working directory, so look for that number with tail --json";
}

}  // namespace

absl::Status EnvelopeFiles::keep(const absl::Status& failure) {
  const std::optional<std::uint64_t> number = client::number_in_doubt(failure);
  if (!number) return failure;
  std::string& advice = advice_[*number];
  if (advice.empty()) advice = write_envelope(*number, client::envelope_in_doubt(failure).value_or(""));
  return absl::UnknownError(fmt::format("{}; {}", std::string{failure.message()}, advice));
}

}  // namespace tallyrun::cli
