// Besides running a target, this holds it to a rule: the memory that it takes is in proportion to its input.
#include <algorithm>
#include <filesystem>
#include <fstream>
#include <optional>

#include "fuzz/target.h"

namespace {

// A byte of TOML can become a table.
constexpr std::size_t kBytesPerInputByte = 200;

// Of the thread that runs the target, and only while it does.
thread_local std::optional<std::int64_t> bytes_left;

}  // namespace

// NOLINTBEGIN(readability-identifier-naming, bugprone-reserved-identifier): libFuzzer chooses these names.

extern "C" std::size_t __sanitizer_get_allocated_size(const volatile void* block);

extern "C" void __sanitizer_malloc_hook(const volatile void*, std::size_t size) {
  auto& left = bytes_left;
  if (!left || (*left -= static_cast<std::int64_t>(size)) >= 0) return;
  left.reset();
  TALLYRUN_CHECK(!"the target takes memory out of proportion to its input");
}

extern "C" void __sanitizer_free_hook(const volatile void* block) {
  if (auto& left = bytes_left) *left += static_cast<std::int64_t>(__sanitizer_get_allocated_size(block));
}

// Puts the examples in the corpus, if the last argument is one.
extern "C" int LLVMFuzzerInitialize(const int* argc, char*** argv) {
  const std::filesystem::path corpus = (*argv)[*argc - 1];
  if (!std::filesystem::is_directory(corpus)) return 0;
  int number = 0;
  for (const tallyrun::Bytes& example : tallyrun::fuzz::examples()) {
    std::ofstream{corpus / ("example-" + std::to_string(number++))} << tallyrun::as_text(example);
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tallyrun::fuzz;
  // A first run sets up what the target and its libraries keep.
  [[maybe_unused]] static const bool is_warm = (std::ranges::for_each(examples(), check), true);
  bytes_left = bytes_for_any_input + kBytesPerInputByte * size;
  check({data, size});
  bytes_left.reset();
  return 0;
}

// NOLINTEND(readability-identifier-naming, bugprone-reserved-identifier)
