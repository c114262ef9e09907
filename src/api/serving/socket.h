// A stream socket that never blocks, with or without TLS.
#pragma once

#include <optional>

#include "api/serving/tls.h"
#include "base/bytes.h"

namespace tallyrun::api {

class Socket {
 public:
  // The most that TLS puts in a record.
  static constexpr std::size_t kRecordBytes = 16 << 10;

  enum class Greeting { kUnheard, kWantsToRead, kWantsToWrite, kDone, kFailed };

  explicit Socket(int descriptor) : descriptor_{descriptor} {}
  Socket(Socket&& other) noexcept
      : descriptor_{std::exchange(other.descriptor_, -1)}, tls_{std::exchange(other.tls_, nullptr)} {}
  ~Socket();

  int descriptor() const { return descriptor_; }

  // Takes the handshake a step further. Without TLS, it is done once the client has sent something.
  Greeting greet(const Tls& tls);
  // The common name in the client's certificate; empty unless that has exactly one.
  std::string client() const;

  // These return how many bytes they have moved, which may be none, or nothing once the connection is over.

  // With TLS, `to` must have room for a record.
  std::optional<std::size_t> read(MutableByteView to);
  // What it did not take must be offered again.
  std::optional<std::size_t> write(std::span<const ByteView> pieces);
  // From now on it hands the kernel several TLS records at a time, and keeps this much memory for that. A
  // call for each would take more than the encryption does.
  static constexpr std::size_t kTlsBufferBytes = 256 << 10;
  void gather_records();

  // From any thread. The owner then finds the connection over.
  void hang_up() const;

 private:
  std::optional<std::size_t> write_records(std::span<const ByteView> pieces);
  // Of `first`, and then of the others.
  std::optional<std::size_t> write_record(ByteView first, std::span<const ByteView> others);
  std::optional<std::size_t> outcome_of_tls(int result);

  int descriptor_;
  SSL* tls_ = nullptr;
  std::size_t gathered_ = 0;  // bytes that are encrypted, and that `write` has not counted yet
};

}  // namespace tallyrun::api
