// GCM with two blocks to an instruction, for the processors that have vector AES but no AVX-512: AMD's Zen 3,
// and many of Intel's since 2021. Debian 12's libraries take one block at a time there, and twice as long.
//
// GHASH is computed as POLYVAL of the reversed blocks (RFC 8452, appendix A). No branch or address depends on
// the key or the text.
#include "net/gcm.h"

#ifdef __x86_64__
#include <cpuid.h>
#include <immintrin.h>
#include <openssl/crypto.h>

#define TALLYRUN_VAES [[gnu::target("avx2,aes,pclmul,vaes,vpclmulqdq")]]

namespace tallyrun::net {
namespace {

using Block = __m128i;
using Pair = __m256i;

// A stride keeps the AES units full, and shares one reduction.
constexpr std::size_t kPairs = 8, kBlocks = 2 * kPairs, kStrideBytes = kPairs * sizeof(Pair);

TALLYRUN_VAES Pair load(const void* from, std::size_t pair) {
  return _mm256_loadu_si256(static_cast<const __m256i_u*>(from) + pair);
}
TALLYRUN_VAES void store(void* to, std::size_t pair, Pair value) {
  _mm256_storeu_si256(static_cast<__m256i_u*>(to) + pair, value);
}
TALLYRUN_VAES Pair twice(Block block) { return _mm256_broadcastsi128_si256(block); }
TALLYRUN_VAES Block backwards() { return _mm_set_epi8(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15); }
TALLYRUN_VAES Block reversed(Block block) { return _mm_shuffle_epi8(block, backwards()); }
TALLYRUN_VAES Pair reversed(Pair pair) { return _mm256_shuffle_epi8(pair, twice(backwards())); }

// x^127 + x^126 + x^121 + 1
TALLYRUN_VAES Block polynomial() { return _mm_set_epi32(static_cast<int>(0xc200'0000), 0, 0, 1); }

TALLYRUN_VAES Block times_x(Block value) {
  const Block overflow = _mm_srai_epi32(_mm_shuffle_epi32(value, 0xff), 31);
  const Block carry = _mm_slli_si128(_mm_srli_epi64(value, 63), 8);
  return _mm_slli_epi64(value, 1) ^ carry ^ (overflow & polynomial());
}

// The sum of each block's two halves, for Karatsuba's method.
TALLYRUN_VAES Pair folded(Pair pair) { return pair ^ _mm256_unpackhi_epi64(pair, pair); }

// A sum of products in the field, not yet reduced.
struct Products {
  Pair low{}, middle{}, high{};

  TALLYRUN_VAES void add(Pair one, Pair other) {
    low ^= _mm256_clmulepi64_epi128(one, other, 0x00);
    middle ^= _mm256_clmulepi64_epi128(folded(one), folded(other), 0x00);
    high ^= _mm256_clmulepi64_epi128(one, other, 0x11);
  }
  TALLYRUN_VAES Block reduced() const {
    const Pair sums = high ^ shifted_out(low ^ middle ^ high ^ shifted_out(low));
    return _mm256_castsi256_si128(sums) ^ _mm256_extracti128_si256(sums, 1);
  }
  // A step of Montgomery's reduction: it divides by x^64.
  TALLYRUN_VAES static Pair shifted_out(Pair value) {
    return _mm256_shuffle_epi32(value, 0x4e) ^ _mm256_clmulepi64_epi128(value, twice(polynomial()), 0x10);
  }
};

TALLYRUN_VAES Block product(Block one, Block other) {
  Products products;
  products.add(_mm256_zextsi128_si256(one), _mm256_zextsi128_si256(other));
  return products.reduced();
}

class Avx2Gcm final : public Gcm {
 public:
  ~Avx2Gcm() override { OPENSSL_cleanse(&keys_, sizeof keys_); }

  TALLYRUN_VAES void set_key(const Key& key) override {
    expand(_mm_loadu_si128(reinterpret_cast<const __m128i_u*>(key.data())));
    power(1) = times_x(reversed(encrypted(Block{})));
    for (std::size_t exponent = 2; exponent <= kBlocks; ++exponent)
      power(exponent) = product(power(exponent / 2), power(exponent - exponent / 2));
  }

  TALLYRUN_VAES void encrypt(const Nonce& nonce, ByteView plaintext, std::uint8_t* to) override {
    const Block tag = run<true>(nonce, plaintext, to);
    std::memcpy(to + plaintext.size(), &tag, kTagBytes);
  }

  TALLYRUN_VAES bool decrypt(const Nonce& nonce, ByteView tagged, std::uint8_t* to) override {
    Block claimed;
    std::memcpy(&claimed, tagged.last(kTagBytes).data(), kTagBytes);
    const Block difference = claimed ^ run<false>(nonce, tagged.first(tagged.size() - kTagBytes), to);
    return _mm_testz_si128(difference, difference) != 0;
  }

 private:
  static constexpr std::size_t kRounds = 10;

  Block& power(std::size_t exponent) { return keys_.powers[kBlocks - exponent]; }

  TALLYRUN_VAES void expand(Block key) {
    constexpr int kRoundConstants[kRounds] = {0x01, 0x02, 0x04, 0x08, 0x10, 0x20, 0x40, 0x80, 0x1b, 0x36};
    keys_.rounds[0] = key;
    for (std::size_t round = 0; round < kRounds; ++round) {
      // With the rotated last word in every column, a last round only substitutes, and adds the constant.
      const Block word = _mm_aesenclast_si128(_mm_shuffle_epi8(key, _mm_set1_epi32(0x0c0f'0e0d)),
                                              _mm_set1_epi32(kRoundConstants[round]));
      key ^= _mm_slli_si128(key, 4);
      key ^= _mm_slli_si128(key, 8) ^ word;
      keys_.rounds[round + 1] = key;
    }
  }

  TALLYRUN_VAES Block encrypted(Block block) const {
    block ^= keys_.rounds[0];
    for (std::size_t round = 1; round < kRounds; ++round)
      block = _mm_aesenc_si128(block, keys_.rounds[round]);
    return _mm_aesenclast_si128(block, keys_.rounds[kRounds]);
  }

  // Adds a stride of the key stream. The counters are reversed, so that they can be counted.
  TALLYRUN_VAES void mask(Pair& counters, const std::uint8_t* from, std::uint8_t* to) const {
    Pair stream[kPairs];
#pragma GCC unroll 8
    for (Pair& pair : stream) {
      pair = reversed(counters) ^ twice(keys_.rounds[0]);
      counters = _mm256_add_epi32(counters, twice(_mm_cvtsi32_si128(2)));
    }
    for (std::size_t round = 1; round < kRounds; ++round) {
#pragma GCC unroll 8
      for (Pair& pair : stream) pair = _mm256_aesenc_epi128(pair, twice(keys_.rounds[round]));
    }
    const Pair last = twice(keys_.rounds[kRounds]);
#pragma GCC unroll 8
    for (std::size_t pair = 0; pair < kPairs; ++pair)
      store(to, pair, _mm256_aesenclast_epi128(stream[pair], last ^ load(from, pair)));
  }

  // Up to a stride. If the blocks are odd, one more is read, and does not count.
  TALLYRUN_VAES Block absorb(Block hash, const std::uint8_t* from, std::size_t blocks) const {
    const Block* const powers = &keys_.powers[kBlocks - blocks];
    Products products;
#pragma GCC unroll 8
    for (std::size_t pair = 1; 2 * pair < blocks; ++pair)
      products.add(reversed(load(from, pair)), load(powers, pair));
    products.add(reversed(load(from, 0)) ^ _mm256_zextsi128_si256(hash), load(powers, 0));
    return products.reduced();
  }

  // Returns the tag. `to` is the text's own place, or apart from it.
  template <bool kEncrypts>
  TALLYRUN_VAES [[gnu::flatten]] Block run(const Nonce& nonce, ByteView text, std::uint8_t* to) const {
    std::int64_t head = 0;
    std::uint32_t tail = 0;
    std::memcpy(&head, nonce.data(), sizeof head);
    std::memcpy(&tail, nonce.data() + sizeof head, sizeof tail);
    const Block first = _mm_set_epi64x(std::int64_t{1} << 56 | tail, head);
    const Block tag_mask = encrypted(first), bits = _mm_cvtsi64_si128(8 * std::ssize(text));
    Pair counters = _mm256_add_epi32(twice(reversed(first)), _mm256_set_epi32(0, 0, 0, 2, 0, 0, 0, 1));
    Block hash{};
    for (; text.size() >= kStrideBytes; text = text.subspan(kStrideBytes), to += kStrideBytes) {
      if (!kEncrypts) hash = absorb(hash, text.data(), kBlocks);
      mask(counters, text.data(), to);
      if (kEncrypts) hash = absorb(hash, to, kBlocks);
    }
    if (!text.empty()) {
      const std::size_t blocks = (text.size() + sizeof(Block) - 1) / sizeof(Block);
      alignas(Pair) std::uint8_t rest[kStrideBytes + sizeof(Pair)];
#pragma GCC unroll 8
      for (std::size_t pair = 0; pair < kPairs; ++pair) store(rest, pair, Pair{});
      std::memmove(rest, text.data(), text.size());
      if (!kEncrypts) hash = absorb(hash, rest, blocks);
      mask(counters, rest, rest);
      store(rest + text.size(), 0, Pair{});
      std::memmove(to, rest, text.size());
      if (kEncrypts) hash = absorb(hash, rest, blocks);
    }
    return tag_mask ^ reversed(product(hash ^ bits, keys_.powers[kBlocks - 1]));
  }

  struct {
    Block powers[kBlocks + 1];  // of the hash key, from the highest down, and then zero
    Block rounds[kRounds + 1];
  } keys_ alignas(Pair){};
};

bool has_vector_aes() {
  unsigned unused = 0, features = 0;
  return __builtin_cpu_supports("avx2") && __builtin_cpu_supports("aes") &&
         __builtin_cpu_supports("pclmul") &&
         __get_cpuid_count(7, 0, &unused, &unused, &features, &unused) != 0 && (features & bit_VAES) != 0 &&
         (features & bit_VPCLMULQDQ) != 0;
}

}  // namespace

std::unique_ptr<Gcm> avx2_gcm() {
  static const bool kIsSupported = has_vector_aes();
  return kIsSupported ? std::make_unique<Avx2Gcm>() : nullptr;
}

}  // namespace tallyrun::net

#else

std::unique_ptr<tallyrun::net::Gcm> tallyrun::net::avx2_gcm() { return nullptr; }

#endif
