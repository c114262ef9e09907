#include <filesystem>
#include <fstream>

#include "fuzz/target.h"

// NOLINTBEGIN(readability-identifier-naming): libFuzzer chooses these names.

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
  tallyrun::fuzz::check({data, size});
  return 0;
}

// NOLINTEND(readability-identifier-naming)
