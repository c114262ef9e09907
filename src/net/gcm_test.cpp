#include "net/gcm.h"

#include <gtest/gtest.h>

#include <numeric>

namespace tallyrun::net {
namespace {

TEST(Gcm, EachLibraryOpensWhatTheOtherSealsAndNothingAltered) {
  const std::unique_ptr<Gcm> portable = portable_gcm(), fastest = fastest_gcm();
  for (std::size_t size = 0; size < 9000; size += size < 1600 ? 1 : 97) {
    const auto mark = static_cast<std::uint8_t>(size);
    const Gcm::Nonce nonce{3, mark};
    Bytes plaintext(size), one(size + Gcm::kTagBytes), other = one;
    std::iota(plaintext.begin(), plaintext.end(), mark);
    for (Gcm* gcm : {portable.get(), fastest.get()}) gcm->set_key({mark, 1});
    portable->encrypt(nonce, plaintext, one.data());
    fastest->encrypt(nonce, plaintext, other.data());
    ASSERT_EQ(one, other) << size;

    other[size * 7 % other.size()] ^= 1;
    for (Gcm* gcm : {portable.get(), fastest.get()}) {
      Bytes opened(size + 1);
      ASSERT_FALSE(gcm->decrypt(nonce, other, opened.data())) << size;
      ASSERT_TRUE(gcm->decrypt(nonce, one, opened.data())) << size;
      ASSERT_EQ(as_text(opened).substr(0, size), as_text(plaintext));
    }
  }
}

}  // namespace
}  // namespace tallyrun::net
