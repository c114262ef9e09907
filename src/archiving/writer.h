#pragma once

#include "archiving/index.h"
#include "ledger/cursor.h"
#include "store/file_system.h"

namespace tallyrun::archiving {

// Adds to an archive. Blocks become part of it only with a certificate, so a crash at any moment leaves it
// whole. It never removes a byte of it. Nothing is added once the folder or a file has gone from its place.
class Writer {
 public:
  // Begins an archive in a folder that is missing or empty, or goes on with one. There is one writer at a
  // time.
  static absl::StatusOr<Writer> open(std::filesystem::path folder, const ledger::NetworkId& network);

  const ledger::NetworkId& network() const { return index_.network; }
  bool has_begun() const { return index_.begun; }
  // After all that was appended. Nothing if the stream has not begun.
  std::optional<ledger::Tip> end(MemberId origin) const;
  // Begins a stream, or goes on with it after a gap. What was appended to it but not certified is dropped.
  void skip_to(MemberId origin, const ledger::Tip& tip);
  // FAILED_PRECONDITION unless the block follows the end.
  absl::Status append(MemberId origin, const Slice& bytes);
  // Makes the streams durable that now end at their `goals`: the cut's tips, or ends that the roster names.
  absl::Status certify(const quorum::Certificate& cut, const quorum::Tips& goals);
  absl::Status set_begun();
  // After all that is durable.
  ledger::Cursor cursor() const;

 private:
  Writer(std::filesystem::path folder, std::shared_ptr<store::FileSystem> files,
         std::unique_ptr<store::File> lock, Index index)
      : folder_{std::move(folder)},
        files_{std::move(files)},
        lock_{std::move(lock)},
        index_{std::move(index)},
        appended_{index_.streams} {}

  absl::Status replace_index(Index next);
  absl::Status turn_to(MemberId origin, const Place& end);
  absl::Status close_file();

  std::filesystem::path folder_;
  std::shared_ptr<store::FileSystem> files_;
  std::unique_ptr<store::File> lock_;
  Index index_;
  std::map<MemberId, Index::Stream> appended_;
  // Only this file may have unsynced blocks.
  std::filesystem::path path_;
  std::unique_ptr<store::File> file_;
};

}  // namespace tallyrun::archiving
