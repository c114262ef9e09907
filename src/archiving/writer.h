#pragma once

#include "archiving/index.h"
#include "ledger/cursor.h"
#include "store/file_system.h"

namespace tallyrun::archiving {

// Adds to an archive. Blocks become part of it only with a new index, so a crash at any moment leaves it
// whole. It never removes a byte of it. Nothing is added once the folder or a file has gone from its place.
class Writer {
 public:
  // Begins an archive in a folder that is missing or empty, or goes on with one. There is one writer at a
  // time.
  static absl::StatusOr<Writer> open(std::filesystem::path folder, const ledger::NetworkId& network);

  const ledger::NetworkId& network() const { return index_.network; }
  std::uint64_t mark() const { return index_.mark; }
  bool has_begun() const { return index_.begun; }
  std::optional<MemberId> home() const { return index_.home; }
  const std::set<MemberId>& halted() const { return index_.halted; }
  const ledger::Tip& begin(MemberId origin) const { return index_.streams.at(origin).front().begin.tip; }
  // So a skip would leave a gap in it.
  bool has_stream(MemberId origin) const;
  // After all that was appended. Nothing if the stream has not begun.
  std::optional<ledger::Tip> end(MemberId origin) const;
  // Whether the stream's files show that it has not passed through that earlier tip.
  bool contradicts(MemberId origin, const ledger::Tip& tip) const;
  // Begins a stream, or goes on with it after a gap. What was appended before that is made durable.
  absl::Status skip_to(MemberId origin, const ledger::Tip& tip);
  // The streams that lack their first blocks, and a note that says why.
  std::vector<MemberId> unexplained() const;
  // It is stored with the next certificate.
  void explain(const v1::TrimNote& note) { index_.trim_notes[member_at(note.origin())] = note; }
  // FAILED_PRECONDITION unless the block follows the end.
  absl::Status append(MemberId origin, const Slice& bytes);
  // Makes the streams durable that now end at their `goals`: the cut's tips, or ends that the roster names.
  absl::Status certify(const quorum::Certificate& cut, const quorum::Tips& goals);
  // Makes what was appended to a stream durable, though nothing proves its end.
  absl::Status keep_uncertified(MemberId origin);
  // Makes the notes durable.
  absl::Status keep_notes() { return replace_index(index_); }
  absl::Status set_halted(std::set<MemberId> origins);
  absl::Status set_begun();
  absl::Status set_home(MemberId member);
  // After all that is durable.
  ledger::Cursor cursor() const;
  // Likewise, of a stream that the cursor names.
  std::uint64_t height(MemberId origin) const;

 private:
  Writer(std::filesystem::path folder, std::shared_ptr<store::FileSystem> files,
         std::unique_ptr<store::File> lock, Index index)
      : folder_{std::move(folder)},
        files_{std::move(files)},
        lock_{std::move(lock)},
        index_{std::move(index)},
        appended_{index_.streams} {}

  bool has_blocks_in_last_part(MemberId origin) const;
  absl::StatusOr<bool> leads_to(MemberId origin, const ledger::Tip& tip, const Place& end) const;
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
