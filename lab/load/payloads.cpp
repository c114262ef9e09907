#include "lab/load/payloads.h"

#include <array>

namespace tallyrun::lab {
namespace {

// As wide as every 64-bit processor's vectors.
using Words [[gnu::vector_size(16)]] = std::uint64_t;
constexpr std::size_t kPageBytes = 4096;

const auto kRandomPage = [] {
  std::array<Words, kPageBytes / sizeof(Words)> page;
  for (Random random{0}; Words & words : page) words = Words{random.next(), random.next()};
  return page;
}();

void fill_page(MutableByteView page, std::uint64_t number) {
  const std::size_t whole = page.size() / sizeof(Words), rest = page.size() % sizeof(Words);
#pragma GCC unroll 4
  for (std::size_t index = 0; index < whole; ++index) {
    const Words right = kRandomPage[index] + number;
    std::memcpy(page.data() + index * sizeof right, &right, sizeof right);
  }
  if (rest == 0) return;
  const Words last = kRandomPage[whole] + number;
  std::memcpy(page.last(rest).data(), &last, rest);
}

bool is_page(ByteView page, std::uint64_t number) {
  const std::size_t whole = page.size() / sizeof(Words), rest = page.size() % sizeof(Words);
  Words differences{};
#pragma GCC unroll 4
  for (std::size_t index = 0; index < whole; ++index) {
    Words given;
    std::memcpy(&given, page.data() + index * sizeof given, sizeof given);
    differences |= given ^ (kRandomPage[index] + number);
  }
  if ((differences[0] | differences[1]) != 0) return false;
  if (rest == 0) return true;
  const Words last = kRandomPage[whole] + number;
  return std::memcmp(page.last(rest).data(), &last, rest) == 0;
}

}  // namespace

Random Payloads::numbers_of(std::size_t origin, Serial serial, std::size_t size) const {
  Random random{seed_};
  for (const std::uint64_t part : {origin, std::size_t{serial}, size}) random = Random{random.next() ^ part};
  return random;
}

void Payloads::fill(std::size_t origin, Serial serial, MutableByteView payload) const {
  Random numbers = numbers_of(origin, serial, payload.size());
  for (std::size_t at = 0; at < payload.size(); at += kPageBytes)
    fill_page(payload.subspan(at, std::min(kPageBytes, payload.size() - at)), numbers.next());
}

bool Payloads::match(std::size_t origin, Serial serial, ByteView payload) const {
  Random numbers = numbers_of(origin, serial, payload.size());
  for (std::size_t at = 0; at < payload.size(); at += kPageBytes) {
    if (!is_page(payload.subspan(at, std::min(kPageBytes, payload.size() - at)), numbers.next()))
      return false;
  }
  return !payload.empty();
}

}  // namespace tallyrun::lab
