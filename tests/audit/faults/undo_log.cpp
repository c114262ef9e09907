// Preloaded into a node. Before each change below AUDIT_DATA, it writes to AUDIT_UNDO_LOG how to take that
// change back, and after each sync, which changes are now safe. power.py reads the log.
// Bytes that are written over are kept beside it, in AUDIT_UNDO_LOG.bytes.
// While there is a file AUDIT_UNDO_LOG.slow, each sync takes seconds.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <string>

#define REAL(name) reinterpret_cast<decltype(&(name))>(dlsym(RTLD_NEXT, #name))

namespace {

// A slow sync leaves more time in which to lose power.
constexpr useconds_t sync_microseconds = 4000;
constexpr int slow_sync_tenths = 80;

std::string resolve(const std::string& path) {
  std::error_code ignored;
  return std::filesystem::weakly_canonical(std::filesystem::absolute(path, ignored), ignored);
}

std::string path_of(int file) { return resolve("/proc/self/fd/" + std::to_string(file)); }

bool is_data(const std::string& path) { return path.starts_with(std::getenv("AUDIT_DATA")); }

int undo_log() {
  static const int log = REAL(open)(std::getenv("AUDIT_UNDO_LOG"), O_WRONLY | O_APPEND | O_CREAT, 0600);
  return log;
}

// Names a file whatever it is called.
std::string inode_of(int file) {
  struct stat status {};
  fstat(file, &status);
  return std::to_string(status.st_ino);
}

off_t size_of(int file) {
  struct stat status {};
  return fstat(file, &status) == 0 ? status.st_size : 0;
}

template <typename... Numbers>
void note(const std::string& kind, const std::string& path, const std::string& text, Numbers... numbers) {
  std::string line = kind + '\t' + path + '\t' + text;
  ((line += '\t' + std::to_string(numbers)), ...);
  line += '\n';
  if (REAL(write)(undo_log(), line.data(), line.size()) != std::ssize(line)) std::abort();
}

// Gives the place at which the bytes are kept.
off_t keep_bytes(int file, off_t offset, off_t length) {
  static const std::string name = std::getenv("AUDIT_UNDO_LOG") + std::string{".bytes"};
  static const int kept = REAL(open)(name.c_str(), O_WRONLY | O_CREAT, 0600);
  static std::atomic<off_t> end = size_of(kept);
  const off_t place = end.fetch_add(length);
  const int source = REAL(open)(("/proc/self/fd/" + std::to_string(file)).c_str(), O_RDONLY);
  std::string piece(std::min<off_t>(length, 1 << 16), 0);
  for (off_t done = 0; done < length;) {
    const ssize_t size = pread(source, piece.data(), std::min<off_t>(length - done, 1 << 16), offset + done);
    if (size <= 0 || REAL(pwrite)(kept, piece.data(), size, place + done) != size) std::abort();
    done += size;
  }
  close(source);
  return place;
}

void before_change(int file, off_t offset, off_t length) {
  const std::string path = path_of(file);
  if (!is_data(path)) return;
  const off_t size = size_of(file);
  const off_t covered = std::max<off_t>(std::min(length, size - offset), 0);
  note("write", path, inode_of(file), offset, length, size, keep_bytes(file, offset, covered), covered);
}

void before_removal(const char* name) {
  const std::string path = resolve(name);
  const std::string kept = std::getenv("AUDIT_UNLINKED") + ('/' + std::to_string(size_of(undo_log())));
  if (is_data(path) && link(name, kept.c_str()) == 0) note("unlink", path, kept);
}

int sync_slowly(int file) {
  const off_t safe = size_of(undo_log());
  static const std::string slow = std::getenv("AUDIT_UNDO_LOG") + std::string{".slow"};
  usleep(sync_microseconds);
  for (int tenth = 0; tenth < slow_sync_tenths && access(slow.c_str(), F_OK) == 0; ++tenth) usleep(100'000);
  note("sync", path_of(file), inode_of(file), safe);
  return 0;
}

}  // namespace

extern "C" {

int fsync(int file) { return sync_slowly(file); }
int fdatasync(int file) { return sync_slowly(file); }

ssize_t pwritev(int file, const iovec* parts, int count, off_t offset) {
  off_t length = 0;
  for (int part = 0; part < count; ++part) length += static_cast<off_t>(parts[part].iov_len);
  before_change(file, offset, length);
  return REAL(pwritev)(file, parts, count, offset);
}

ssize_t pwrite(int file, const void* bytes, size_t length, off_t offset) {
  const iovec part{const_cast<void*>(bytes), length};
  return pwritev(file, &part, 1, offset);
}

int ftruncate(int file, off_t size) noexcept {
  before_change(file, size, size_of(file) - size);
  return REAL(ftruncate)(file, size);
}

int open(const char* name, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const mode_t mode = (flags & O_CREAT) != 0 ? va_arg(rest, mode_t) : 0;
  va_end(rest);
  if ((flags & O_CREAT) != 0 && access(name, F_OK) != 0 && is_data(resolve(name)))
    note("create", resolve(name), "");
  return REAL(open)(name, flags, mode);
}

int unlink(const char* name) noexcept {
  before_removal(name);
  return REAL(unlink)(name);
}

int rename(const char* from, const char* to) noexcept {
  before_removal(to);
  if (is_data(resolve(to))) note("rename", resolve(to), resolve(from));
  return REAL(rename)(from, to);
}

// The same calls, as programs that are built for large files name them.
int open64(const char*, int, ...) __attribute__((alias("open")));
int ftruncate64(int, off_t) noexcept __attribute__((alias("ftruncate")));
ssize_t pwrite64(int, const void*, size_t, off_t) __attribute__((alias("pwrite")));
ssize_t pwritev64(int, const iovec*, int, off_t) __attribute__((alias("pwritev")));

}  // extern "C"
