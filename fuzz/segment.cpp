// An input is the one segment of a replica store whose manifest promises the sample blocks.
#include "fuzz/samples.h"
#include "fuzz/target.h"
#include "store/archive.h"
#include "store/manifest.h"
#include "store/memory_file_system.h"

namespace tallyrun::fuzz {
namespace {

using namespace store;

constexpr MemberId kOrigin{0};
const Settings kSettings{.owner = {kNetwork, member_at(1)}, .cache_bytes = 0};

struct Original {
  std::shared_ptr<const MemoryFileSystem::Image> disk;
  std::string path;
  std::vector<Bytes> segments;  // while it was open, and with its table
  Bytes stream;
};

Bytes read_segment(MemoryFileSystem& disk, std::string& path) {
  for (const MemoryFileSystem::Listing& file : disk.files()) {
    if (!file.path.starts_with(kSettings.replica_directory) || !file.path.ends_with(".segment")) continue;
    Bytes bytes(file.size);
    TALLYRUN_CHECK((*disk.open(path = file.path, Access::kRead))->read(0, bytes).ok());
    return bytes;
  }
  return {};
}

Original make_original() {
  Original original;
  MemoryFileSystem disk;
  const std::vector<ledger::HashedBlock> blocks = sample_blocks(3);
  for (const ledger::HashedBlock& block : blocks) Writer{original.stream}.bytes(block.bytes.view());
  std::unique_ptr<Archive> archive = *Archive::open(disk, kSettings);
  TALLYRUN_CHECK(archive->append(blocks).ok() && archive->sync(Store::kReplicas).ok());
  original.segments.push_back(read_segment(disk, original.path));
  archive.reset();
  archive = *Archive::open(disk, kSettings);
  original.segments.push_back(read_segment(disk, original.path));
  original.disk = disk.snapshot();
  return original;
}

}  // namespace

std::vector<Bytes> examples() {
  std::vector<Bytes> inputs = make_original().segments;
  inputs.push_back(encode(Manifest{.streams = {{kOrigin, {}}}, .cuts = {{}}}));
  return inputs;
}

void check(ByteView input) {
  check_round_trip(input, parse_manifest);

  static const Original original = make_original();
  MemoryFileSystem disk;
  disk.restore(*original.disk);
  disk.truncate_file(original.path, 0);
  TALLYRUN_CHECK((*disk.open(original.path, Access::kWrite))->write(0, {&input, 1}).ok());

  // Every byte is either served as it was or known to be damaged.
  const std::unique_ptr<Archive> archive = *Archive::open(disk, kSettings);
  for (Offset offset = 0; offset < original.stream.size();) {
    const Slice bytes = archive->read_bytes(kOrigin, {offset, original.stream.size()}).value_or(Slice{});
    TALLYRUN_CHECK(as_text(original.stream).substr(offset).starts_with(as_text(bytes.view())));
    offset += bytes.size();
    if (!bytes.empty()) continue;
    const std::vector<Damage> damage = archive->damage();
    const auto found = std::find_if(damage.begin(), damage.end(), [&](const Damage& it) {
      return it.range.begin <= offset && offset < it.range.end;
    });
    TALLYRUN_CHECK(found != damage.end());
    offset = found->range.end;
  }
}

}  // namespace tallyrun::fuzz
