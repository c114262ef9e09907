// Gathers a call's requests from the bytes of its stream.
//
// A client may send only as far as `limit`, so the limit is a promise of memory. It lies one window beyond
// the last request that was taken. A request that does not fit in the window goes on only once it has been
// charged.
#pragma once

#include <array>
#include <optional>

#include "api/serving/budget.h"
#include "base/bytes.h"

namespace tallyrun::api {

struct Request {
  Slice bytes;
  Budget::Charge charge;  // null if it fitted in the window
};

class Inflow {
 public:
  // Every stream begins with this window.
  static constexpr std::size_t kWindowBytesMin = 16 << 10;

  struct Prefix {
    bool compressed = false;
    std::size_t size = 0;
  };

  // Takes from `bytes` what belongs to the prefix of the next request. Returns that once it is whole.
  std::optional<Prefix> gather_prefix(ByteView& bytes);
  // These three need a whole prefix.
  bool needs_charge() const { return !charge_ && kPrefixBytes + size() > window_; }
  void set_charge(Budget::Charge charge) { charge_ = std::move(charge); }
  std::optional<Request> gather_request(ByteView& bytes);

  bool is_between_requests() const { return prefix_filled_ == 0; }
  // Whether a request is being gathered under a charge.
  bool is_charged() const { return charge_ != nullptr; }
  std::size_t window() const { return window_; }
  void widen(std::size_t window) { window_ = std::max(window_, window); }
  // How much further the client may now be told to send. Zero while that is not worth a frame.
  std::size_t raise_limit();

 private:
  static constexpr std::size_t kPrefixBytes = 5;

  std::size_t size() const;

  std::array<std::uint8_t, kPrefixBytes> prefix_{};
  std::size_t prefix_filled_ = 0;
  std::shared_ptr<std::uint8_t[]> body_;
  std::size_t body_filled_ = 0;
  Budget::Charge charge_;

  std::size_t window_ = kWindowBytesMin;
  std::uint64_t taken_ = 0, limit_ = kWindowBytesMin;  // offsets in the stream
};

}  // namespace tallyrun::api
