#include "base/lazy_bytes.h"

#include <algorithm>
#include <mutex>

namespace tallyrun {

LazyBytes::LazyBytes(std::size_t size, Write write) : lazy_{std::make_shared<Lazy>()}, lazy_size_{size} {
  lazy_->write = std::move(write);
}

const Slice& LazyBytes::slice() const {
  if (!lazy_) return written_;
  if (lazy_->is_written) return lazy_->written;
  const std::lock_guard lock{lazy_->mutex};
  if (const Write write = std::exchange(lazy_->write, nullptr)) {
    lazy_->written = Slice::build(size(), [&](MutableByteView to) { write(to.data(), ignore); });
    lazy_->is_written = true;
  }
  return lazy_->written;
}

void LazyBytes::write_to(std::uint8_t* to, const OnProgress& on_progress) const {
  if (lazy_) {
    const std::shared_lock lock{lazy_->mutex};
    if (lazy_->write) return lazy_->write(to, on_progress);
  }
  std::ranges::copy(view(), to);
}

}  // namespace tallyrun
