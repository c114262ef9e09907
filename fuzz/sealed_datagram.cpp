#include "base/replay_window.h"
#include "fuzz/target.h"
#include "net/seal.h"

namespace tallyrun::fuzz {
namespace {

constexpr net::DatagramKey kKey{{1, 2, 3}, {4, 5}};

Bytes seal(net::SealHeader header, ByteView plaintext) {
  Bytes sealed(plaintext.size() + net::kSealBytes);
  net::Cipher{}.seal(kKey, header, plaintext, sealed.data());
  return sealed;
}

}  // namespace

std::vector<Bytes> examples() { return {seal({member_at(1), 2, 3}, as_bytes("frames"))}; }

void check(ByteView input) {
  static const Bytes genuine = examples().front();
  const std::optional<net::SealHeader> header = net::read_seal_header(input);
  if (!header) return;
  net::Cipher cipher;
  Bytes plaintext(input.size());
  TALLYRUN_CHECK(cipher.open(kKey, input, plaintext.data()) == (as_text(input) == as_text(genuine)));
  TALLYRUN_CHECK(cipher.open(kKey, seal(*header, input), plaintext.data()) &&
                 as_text(plaintext) == as_text(input));

  ReplayWindow<8192> window;
  TALLYRUN_CHECK(window.admit(header->counter) && !window.admit(header->counter));
}

}  // namespace tallyrun::fuzz
