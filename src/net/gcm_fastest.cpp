#include "net/gcm.h"

#ifdef TALLYRUN_HAS_IPSEC_MB
#include <intel-ipsec-mb.h>
#include <openssl/crypto.h>
#endif

namespace tallyrun::net {

#ifdef TALLYRUN_HAS_IPSEC_MB
namespace {

// The table of routines that suit this processor, or null if none do. GCM keeps no state in it, so all
// threads share one.
const IMB_MGR* routines() {
  static const IMB_MGR* const chosen = []() -> IMB_MGR* {
    constexpr std::uint64_t kNeeded = IMB_FEATURE_AESNI | IMB_FEATURE_PCLMULQDQ | IMB_FEATURE_AVX;
    if ((imb_get_feature_flags() & kNeeded) != kNeeded) return nullptr;
    IMB_MGR* const manager = alloc_mb_mgr(0);
    TALLYRUN_CHECK(manager != nullptr);
    init_mb_mgr_auto(manager, nullptr);
    return manager;
  }();
  return chosen;
}

class VectorGcm final : public Gcm {
 public:
  explicit VectorGcm(const IMB_MGR* routines) : routines_{routines} {}
  ~VectorGcm() override { OPENSSL_cleanse(&key_, sizeof key_); }

  void set_key(const Key& key) override { IMB_AES128_GCM_PRE(routines_, key.data(), &key_); }

  void encrypt(const Nonce& nonce, ByteView plaintext, std::uint8_t* to) override {
    IMB_AES128_GCM_ENC(routines_, &key_, &context_, to, plaintext.data(), plaintext.size(), nonce.data(),
                       nullptr, 0, to + plaintext.size(), kTagBytes);
  }

  bool decrypt(const Nonce& nonce, ByteView tagged, std::uint8_t* to) override {
    // The library says nothing when it refuses its arguments. No tag may pass then.
    const ByteView claimed = tagged.last(kTagBytes);
    std::array<std::uint8_t, kTagBytes> tag{static_cast<std::uint8_t>(~claimed[0])};
    IMB_AES128_GCM_DEC(routines_, &key_, &context_, to, tagged.data(), tagged.size() - kTagBytes,
                       nonce.data(), nullptr, 0, tag.data(), kTagBytes);
    return CRYPTO_memcmp(tag.data(), claimed.data(), kTagBytes) == 0;
  }

 private:
  const IMB_MGR* routines_;
  alignas(64) gcm_key_data key_{};
  gcm_context_data context_{};
};

}  // namespace
#endif

std::unique_ptr<Gcm> fastest_gcm() {
  std::unique_ptr<Gcm> own = avx2_gcm();
#ifdef TALLYRUN_HAS_IPSEC_MB
  if (routines() != nullptr && (!own || routines()->used_arch == IMB_ARCH_AVX512))
    return std::make_unique<VectorGcm>(routines());
#endif
  return own ? std::move(own) : portable_gcm();
}

}  // namespace tallyrun::net
