// All that a node keeps on disk: the origin log, the replica store, and small named records.
//
// Every call may come from any thread, and no thread outlives its call. Syncing blocks neither readers
// nor appends, and the two stores never wait for each other. Destroying an Archive writes nothing.
// Nothing damaged is ever returned: it is noted in damage() instead. Failures:
//
//   RESOURCE_EXHAUSTED  the disk is full, or a file would not open; nothing has changed, and the call may be
//                       repeated
//   INTERNAL            a sync or write failed, now or earlier; that store takes no writes until reopened
//   OUT_OF_RANGE        trimmed
//   DATA_LOSS           damaged, until it is mended
//   UNAVAILABLE         a read has failed. That says nothing about the data: conclude nothing, and ask again
#pragma once

#include <optional>
#include <set>

#include "ledger/cursor.h"
#include "store/file_system.h"
#include "store/migration.h"
#include "store/stream.h"

namespace tallyrun::store {

// Positions in a segment have 32 bits, and it may hold this much already.
inline constexpr std::size_t kAppendBytesMax = 1 << 30;

struct Settings {
  Owner owner;
  std::string origin_directory = "origin";
  std::string replica_directory = "replicas";
  // Segments grow with their store, from this size to 64 times as much.
  std::uint64_t segment_bytes = 8 << 20;
  // For recent blocks, of both stores together. One block of any size may come on top for each.
  std::size_t cache_bytes = 16 << 20;
  // Opening reads all that was unsynced, and this much of each store's newest segments besides.
  // In older ones it finds missing files, and leaves the rest to reads and to scrub.
  std::uint64_t check_at_open_bytes = 256 << 20;
  // Each store keeps about this many files in mind, and 256 times as many runs. Index files have the rest.
  std::size_t roots_max = 256;
  // Trimmed segments are freed by about this much at a time, which takes a disk some milliseconds.
  std::uint64_t slice_bytes = 16 << 20;
  Migration migrate_record = unchanged;
};

struct Opening {
  Findings origin;
  Findings replicas;
};

class Archive {
 public:
  // Begins anew in directories that are missing or empty. All that it finds is durable when it returns.
  // FAILED_PRECONDITION if a directory is locked, somebody else's, of an unknown format, or has a record that
  // cannot be migrated. UNAVAILABLE, with nothing changed, if what cannot be read has no twin that can.
  static absl::StatusOr<std::unique_ptr<Archive>> open(FileSystem& files, const Settings& settings);
  // Fails if either directory has any file of a store, even of one that would begin anew. Changes nothing.
  static absl::Status check_unused(FileSystem& files, const Settings& settings);
  ~Archive();

  const Opening& opening() const;
  Store store_of(MemberId origin) const;
  // All tips are Tip{} for a stream that was never written. These two never touch the disk.
  Extent extent(MemberId origin) const;
  std::vector<MemberId> origins() const;

  // Where a reader stands at a beginning of the copy. After a block without batches a tip lacks that hash, so
  // it has none unless it is one of the last two that the archive was told of. These two touch no disk.
  ledger::Position position_at(MemberId origin, const ledger::Tip& begin) const;
  void note_last_read(MemberId origin, const ledger::Digest& hash);

  // Writing.

  // Blocks of one origin, all or none. INVALID_ARGUMENT unless each follows the one before, and the first
  // the stream's end. Signatures are the caller's business. More than kAppendBytesMax go in several steps, of
  // which a failure leaves the first.
  absl::Status append(std::span<const ledger::HashedBlock> blocks);
  absl::Status append(const ledger::HashedBlock& block) { return append({&block, 1}); }
  // Each as by a call of its own, in this order, but with one write for several.
  std::vector<absl::Status> append_replicas(std::span<const std::vector<ChecksummedBlock>> appends);
  // Makes all earlier changes durable, and gives up segments that nothing needs. Free if there are none.
  // In haste it takes the time of one sync if the disk is slow, and otherwise of two. Only blocks are then
  // sure to be durable: a trim may wait for the next call, or for settle.
  absl::Status sync(Store store, Haste haste = Haste::kNone);
  // To be called about once a second. Syncs the second copies that haste has left since before the last call.
  absl::Status settle(Store store);
  // Forgets all after `tip`, which is a tip_at of this stream. Syncs its store.
  absl::Status cut(MemberId origin, const ledger::Tip& tip);
  // Forgets the whole stream, which then begins and ends at `tip`, wherever that lies. Syncs its store.
  absl::Status reset(MemberId origin, const ledger::Tip& tip);
  // Resets the node's own stream, and keeps the segments that it had as orphans: see orphans.h.
  absl::Status set_aside(const ledger::Tip& tip);
  // Forgets all before a checkpoint's tip. If that lies past the end, the stream jumps there. An old
  // tip is ignored. Touches no disk: the next sync makes it durable.
  void trim(MemberId origin, const ledger::Tip& tip);
  // Takes a trim back: the stream begins at that earlier tip again, and what it lacks from there on is
  // damage. The next sync makes it durable.
  void untrim(MemberId origin, const ledger::Tip& tip);
  // The node's own stream goes on from `tip`, if it has no block. All between its beginning and there is then
  // damage. Syncs its store.
  absl::Status skip(const ledger::Tip& tip);
  // The stream does without these blocks, of which it has none, and goes on from their end if it was shorter.
  // It can have one such place. The next sync makes the end durable, but opening takes the place for damage.
  void omit(MemberId origin, const Omission& omission);
  // The streams that are kept past their retention, in place of those named before. Touches no disk.
  void set_pinned(std::set<MemberId> origins);
  // Copies about this much out of a store's segments that are mostly trimmed, and gives up those that it
  // has emptied. Unless the disk is getting full, it copies only pinned streams. False if it found no work.
  absl::StatusOr<bool> compact(std::size_t bytes, Store store = Store::kReplicas);
  // To be called about once a second. The pace since the last call decides, until the next, how many files of
  // trimmed segments are kept for reuse, and whether blocks may be written past the page cache.
  void plan(Store store);
  // One short step of what no sync should wait for: removing the segments that were given up, and keeping the
  // index small. To be called about once a second, and again for as long as it says that it found work.
  absl::StatusOr<bool> tidy(Store store);
  // The origin log has yet to get so many bytes of blocks back, and the replicas leave room for that. So do
  // its own new blocks, unless they are the missing ones. Touches no disk.
  void set_log_missing(std::uint64_t bytes, bool comes_by_appends);
  // In place of Settings::cache_bytes.
  void set_cache_bytes(std::size_t bytes);

  // Reading. The node's own stream can be read only as far as it is durable, and others to their end.
  // Past that, the answer is empty; before damage, it is short.

  absl::StatusOr<Slice> read_bytes(MemberId origin, Range range);
  // From the block that holds batch `from`, until `bytes_max` is reached. Leaves out blocks without batches.
  absl::StatusOr<std::vector<StoredBlock>> read_batches(MemberId origin, ledger::Sequence from,
                                                        std::size_t bytes_max);
  // Every block from the one that holds byte `from`, until `bytes_max` is reached.
  absl::StatusOr<std::vector<StoredBlock>> read_blocks(MemberId origin, Offset from, std::size_t bytes_max);
  // NOT_FOUND past the end.
  absl::StatusOr<StoredBlock> read_block(MemberId origin, std::uint64_t height);
  // NOT_FOUND unless `offset` is the stream's beginning or a block's end.
  absl::StatusOr<ledger::Tip> tip_at(MemberId origin, Offset offset);

  // Mending.

  // What a read has shown to be gone or false, the origin log's first. Nothing else is a reason to give
  // anything up. These three touch no disk, and are nearly free when there is none.
  std::vector<Damage> proven_damage() const;
  // That, and what the disk has long refused to read. It is worth telling readers and operators.
  std::vector<Damage> damage() const;
  // That, and what it has lately refused. It is worth fetching.
  std::vector<Damage> unreadable() const;
  // Takes bytes that nobody vouches for, from `offset` up to the END of an unreadable range: all of the
  // range, or as much of its end as can be fetched at once. Keeps the whole blocks that the hash chain
  // proves, from the end backwards. INVALID_ARGUMENT if there are none: ask another holder.
  // OK also if that range needs no mending any more.
  // The bytes may also end at `known`, a tip that this very copy has had.
  absl::Status mend(MemberId origin, Offset offset, const Slice& bytes, const ledger::Tip& known = {});
  // Reads about this much from the disk, in search of damage. Goes round and round, also across restarts.
  // To be called about once a second: each call also tries again what the disk has refused.
  void scrub(Store store, std::size_t bytes);

  // Named records. A name is any 1 to 80 bytes. Each is kept twice, so that damage to one file cannot bring
  // back an older value. Each store has its own, whose failures count as that store's.

  // Atomic, and durable when it returns: two small writes in place. Until the second is synced, it takes a
  // power loss and damage to the first to bring back an older value.
  absl::Status put(std::string_view name, ByteView value, Store store = Store::kOrigin,
                   Haste haste = Haste::kNone);
  // Afterwards, putting a value of up to this size, or 16 MiB, needs no more of the disk.
  absl::Status reserve(std::string_view name, std::size_t value_bytes, Store store);
  // From memory. NOT_FOUND if it was never put, and DATA_LOSS if both copies were damaged.
  absl::StatusOr<Bytes> get(std::string_view name, Store store = Store::kOrigin) const;

  // Health.

  Usage usage(Store store) const;
  // OK, or the failure that stopped this store's writes.
  absl::Status failure(Store store) const;

 private:
  struct Parts;
  explicit Archive(std::unique_ptr<Parts> parts);
  std::unique_ptr<Parts> parts_;
};

}  // namespace tallyrun::store
