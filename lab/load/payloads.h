// Payloads are AES key streams: incompressible, never repeated, and checked without being kept.
#pragma once

#include "base/bytes.h"
#include "lab/history/history.h"

namespace tallyrun::lab {

// Any number of threads may use it.
class Payloads {
 public:
  explicit Payloads(std::uint64_t seed) : seed_{seed} {}

  void fill(std::size_t origin, Serial serial, MutableByteView payload) const;
  // A payload of any other length does not match either.
  bool match(std::size_t origin, Serial serial, ByteView payload) const;

 private:
  // `piece`, exclusive-ored with what a payload of `size` bytes has at `at`. Valid until this thread's next
  // call.
  ByteView mixed(std::size_t origin, Serial serial, std::size_t size, std::size_t at,
                 const std::uint8_t* piece) const;

  std::uint64_t seed_;
};

}  // namespace tallyrun::lab
