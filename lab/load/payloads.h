// Payloads are AES key streams: incompressible, never repeated, and checked without being kept.
#pragma once

#include "base/bytes.h"
#include "lab/history/history.h"
#include "net/gcm.h"

namespace tallyrun::lab {

class Payloads {
 public:
  explicit Payloads(std::uint64_t seed);

  void fill(std::size_t origin, Serial serial, MutableByteView payload);
  // A payload of any other length does not match either.
  bool match(std::size_t origin, Serial serial, ByteView payload);

 private:
  static constexpr std::size_t kPieceBytes = 8192;  // stays in the first-level cache
  // Of a payload of `size` bytes, the piece that begins at `at`. Valid until the next call.
  ByteView piece(std::size_t origin, Serial serial, std::size_t size, std::size_t at);

  // Its key stream comes faster than that of OpenSSL's counter mode, even with the tag that we throw away.
  std::unique_ptr<net::Gcm> cipher_ = net::fastest_gcm();
};

}  // namespace tallyrun::lab
