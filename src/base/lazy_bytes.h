// Bytes whose size is known, and which are written only when they are needed, by the thread that needs them.
// So the engine's thread can lay out trains and blocks without touching their bytes.
#pragma once

#include <atomic>
#include <functional>
#include <shared_mutex>

#include "base/bytes.h"

namespace tallyrun {

// Copies share their bytes, and any thread may use one.
class LazyBytes {
 public:
  // Is told how far they have been written. What it does meanwhile hides the writer's wait for memory.
  using OnProgress = std::function<void(const std::uint8_t* end)>;
  // Writes all of them, and need not tell its progress. Several threads may call it at once.
  using Write = std::function<void(std::uint8_t* to, const OnProgress& on_progress)>;

  LazyBytes() = default;
  LazyBytes(Slice written) : written_{std::move(written)} {}
  LazyBytes(std::size_t size, Write write);

  std::size_t size() const { return lazy_ ? lazy_size_ : written_.size(); }
  bool empty() const { return size() == 0; }
  bool is_lazy() const { return lazy_ != nullptr; }
  bool is_copy_of(const LazyBytes& other) const { return is_lazy() && lazy_ == other.lazy_; }

  // The first call writes them, and drops all that `write` held.
  const Slice& slice() const;
  ByteView view() const { return slice().view(); }
  // Keeps nothing.
  void write_to(std::uint8_t* to, const OnProgress& on_progress = ignore) const;

 private:
  static void ignore(const std::uint8_t*) {}

  struct Lazy {
    std::shared_mutex mutex;
    Write write;
    Slice written;
    std::atomic<bool> is_written = false;
  };

  Slice written_;
  std::shared_ptr<Lazy> lazy_;
  std::size_t lazy_size_ = 0;
};

}  // namespace tallyrun
