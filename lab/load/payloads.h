// Payloads are AES-CTR key streams: incompressible, never repeated, and checked without being kept.
#pragma once

#include <openssl/evp.h>

#include "base/bytes.h"
#include "lab/history/history.h"

namespace tallyrun::lab {

class Payloads {
 public:
  explicit Payloads(std::uint64_t seed);

  void fill(std::size_t origin, Serial serial, MutableByteView payload);
  // A payload of any other length does not match either.
  bool match(std::size_t origin, Serial serial, ByteView payload);

 private:
  void seek(std::size_t origin, Serial serial, std::size_t size);

  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> cipher_;
};

}  // namespace tallyrun::lab
