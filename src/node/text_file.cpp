#include "node/text_file.h"

#include <fstream>
#include <sstream>

namespace tallyrun::node {

absl::StatusOr<std::string> read_text_file(const std::filesystem::path& path) {
  std::ifstream in{path};
  if (!in) return absl::ErrnoToStatus(errno, "cannot read " + path.string());
  std::ostringstream text;
  text << in.rdbuf();
  return text.str();
}

absl::Status write_text_file(const std::filesystem::path& path, std::string_view text) {
  std::error_code ignored;  // the write reports it
  std::filesystem::create_directories(path.parent_path(), ignored);
  const std::string draft = path.string() + ".new";
  std::ofstream out{draft};
  out << text;
  out.close();
  if (out && std::rename(draft.c_str(), path.c_str()) == 0) return absl::OkStatus();
  return absl::ErrnoToStatus(errno, "cannot write " + path.string());
}

}  // namespace tallyrun::node
