// The C library's functions that change a disk, as the node sees them. Writes through stdio, mmap or
// io_uring would pass unseen; the stores use none of them.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cstdarg>
#include <cstdio>
#include <cstdlib>

#include "lab/powerloss/preload/recorder.h"

using tallyrun::Offset;
using namespace tallyrun::lab::powerloss;

// The C library's own function of this name.
#define REAL(name)                                                                         \
  ([] {                                                                                    \
    static const auto real = reinterpret_cast<decltype(&(name))>(dlsym(RTLD_NEXT, #name)); \
    return real;                                                                           \
  }())

namespace {

// Calls made while the program is still being loaded pass straight through.
Recorder* recorder = nullptr;

[[gnu::constructor]] void start_recording() {
  const char* journal = std::getenv(kJournalVariable);
  const char* folders = std::getenv(kFoldersVariable);
  const char* sync_delay = std::getenv(kSyncDelayVariable);
  if (journal && folders && sync_delay)
    recorder = new Recorder{journal, folders, sync_delay, std::getenv(kIgnoreSyncsVariable) != nullptr};
}

template <typename Call>
ssize_t writing(int descriptor, std::optional<Offset> offset, std::size_t size, Call call) {
  if (!recorder || !recorder->follows(descriptor)) return call();
  return recorder->write(descriptor, offset, size, std::ref(call));
}

std::size_t total_size(const iovec* parts, int count) {
  std::size_t size = 0;
  for (int index = 0; index < count; ++index) size += parts[index].iov_len;
  return size;
}

int open_with(int folder, const char* path, int flags, std::va_list more) {
  const mode_t mode = __OPEN_NEEDS_MODE(flags) ? va_arg(more, mode_t) : 0;
  if (!recorder) return REAL(openat)(folder, path, flags, mode);
  const int descriptor = recorder->open({folder, path}, flags,
                                        [&] { return REAL(openat)(folder, path, flags & ~O_TRUNC, mode); });
  // As with O_TRUNC, what cannot be truncated is opened all the same.
  if (descriptor >= 0 && (flags & O_TRUNC)) std::ignore = ftruncate(descriptor, 0);
  return descriptor;
}

int allocating(int descriptor, Offset offset, Offset size, Recorder::Call call) {
  return recorder ? recorder->allocate(descriptor, {offset, offset + size}, call) : call();
}
int syncing(int descriptor, Recorder::Call call) {
  return recorder ? recorder->sync(descriptor, call) : call();
}
int making(Recorder::Place place, Recorder::Call call) {
  return recorder ? recorder->change_entry(place, false, call) : call();
}
int deleting(Recorder::Place place, Recorder::Call call) {
  return recorder ? recorder->change_entry(place, true, call) : call();
}

}  // namespace

extern "C" {

int open(const char* path, int flags, ...) {
  std::va_list more;
  va_start(more, flags);
  const int descriptor = open_with(AT_FDCWD, path, flags, more);
  va_end(more);
  return descriptor;
}

int openat(int folder, const char* path, int flags, ...) {
  std::va_list more;
  va_start(more, flags);
  const int descriptor = open_with(folder, path, flags, more);
  va_end(more);
  return descriptor;
}

ssize_t write(int descriptor, const void* data, size_t size) {
  return writing(descriptor, std::nullopt, size, [&] { return REAL(write)(descriptor, data, size); });
}
ssize_t pwrite(int descriptor, const void* data, size_t size, off_t offset) {
  return writing(descriptor, offset, size, [&] { return REAL(pwrite)(descriptor, data, size, offset); });
}
ssize_t writev(int descriptor, const iovec* parts, int count) {
  return writing(descriptor, std::nullopt, total_size(parts, count),
                 [&] { return REAL(writev)(descriptor, parts, count); });
}
ssize_t pwritev(int descriptor, const iovec* parts, int count, off_t offset) {
  return writing(descriptor, offset, total_size(parts, count),
                 [&] { return REAL(pwritev)(descriptor, parts, count, offset); });
}

int ftruncate(int descriptor, off_t size) noexcept {
  const auto call = [&] { return REAL(ftruncate)(descriptor, size); };
  return recorder ? recorder->truncate(descriptor, size, call) : call();
}
int fallocate(int descriptor, int mode, off_t offset, off_t size) {
  return allocating(descriptor, offset, size,
                    [&] { return REAL(fallocate)(descriptor, mode, offset, size); });
}
int posix_fallocate(int descriptor, off_t offset, off_t size) {
  return allocating(descriptor, offset, size,
                    [&] { return REAL(posix_fallocate)(descriptor, offset, size); });
}

int fsync(int descriptor) {
  return syncing(descriptor, [&] { return REAL(fsync)(descriptor); });
}
int fdatasync(int descriptor) {
  return syncing(descriptor, [&] { return REAL(fdatasync)(descriptor); });
}

int mkdir(const char* path, mode_t mode) noexcept {
  return making({AT_FDCWD, path}, [&] { return REAL(mkdir)(path, mode); });
}
int link(const char* from, const char* to) noexcept {
  return making({AT_FDCWD, to}, [&] { return REAL(link)(from, to); });
}
int unlinkat(int folder, const char* path, int flags) noexcept {
  return deleting({folder, path}, [&] { return REAL(unlinkat)(folder, path, flags); });
}
int unlink(const char* path) noexcept { return unlinkat(AT_FDCWD, path, 0); }
int remove(const char* path) noexcept {
  return deleting({AT_FDCWD, path}, [&] { return REAL(remove)(path); });
}

int renameat(int from_folder, const char* from, int to_folder, const char* to) noexcept {
  const auto call = [&] { return REAL(renameat)(from_folder, from, to_folder, to); };
  return recorder ? recorder->rename({from_folder, from}, {to_folder, to}, call) : call();
}
int rename(const char* from, const char* to) noexcept { return renameat(AT_FDCWD, from, AT_FDCWD, to); }

// On a 64-bit system these are the same functions.
[[gnu::alias("open")]] int open64(const char*, int, ...);
[[gnu::alias("openat")]] int openat64(int, const char*, int, ...);
[[gnu::alias("pwrite")]] ssize_t pwrite64(int, const void*, size_t, off64_t);
[[gnu::alias("pwritev")]] ssize_t pwritev64(int, const iovec*, int, off64_t);
[[gnu::alias("ftruncate")]] int ftruncate64(int, off64_t) noexcept;
[[gnu::alias("fallocate")]] int fallocate64(int, int, off64_t, off64_t);
[[gnu::alias("posix_fallocate")]] int posix_fallocate64(int, off64_t, off64_t);

}  // extern "C"
