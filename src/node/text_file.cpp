#include "node/text_file.h"

#include <fstream>

#include "base/read.h"
#include "base/try.h"
#include "store/file_system.h"

namespace tallyrun::node {

absl::StatusOr<std::string> read_text_file(const std::filesystem::path& path) { return read_file(path); }

absl::Status write_text_file(const std::filesystem::path& path, std::string_view text) {
  std::error_code ignored;  // the write reports it
  std::filesystem::create_directories(path.parent_path(), ignored);
  const std::string draft = path.string() + ".new";
  std::ofstream out{draft};
  out << text;
  out.close();
  if (!out) return absl::ErrnoToStatus(errno, "cannot write " + path.string());

  store::FileSystem& files = store::posix_file_system();
  const absl::StatusOr<std::unique_ptr<store::File>> written = files.open(draft, store::Access::kRead);
  TALLYRUN_TRY(written);
  TALLYRUN_TRY((*written)->sync());
  TALLYRUN_TRY(files.rename(draft, path));
  return files.sync_directory(std::filesystem::absolute(path).parent_path());
}

}  // namespace tallyrun::node
