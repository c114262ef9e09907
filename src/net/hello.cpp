#include "net/hello.h"

#include <openssl/ssl.h>

#include <algorithm>
#include <memory>
#include <span>

namespace tallyrun::net {
namespace {

constexpr std::size_t kListBytesMax = 512;

// These may well be longer, and nothing of their size is kept.
bool is_opaque(int extension) {
  return extension == TLSEXT_TYPE_padding || extension == TLSEXT_TYPE_key_share ||
         extension == TLSEXT_TYPE_session_ticket || extension == TLSEXT_TYPE_psk;
}

bool is_bloated(SSL* ssl) {
  const unsigned char* bytes = nullptr;
  if (SSL_client_hello_get0_ciphers(ssl, &bytes) > 2 * kListBytesMax) return true;
  // Only those that OpenSSL knows: it passes over the others.
  int* extensions = nullptr;
  std::size_t count = 0;
  if (SSL_client_hello_get1_extensions_present(ssl, &extensions, &count) != 1) return true;
  const std::unique_ptr<int, void (*)(int*)> owner{extensions, [](int* it) { OPENSSL_free(it); }};
  return std::ranges::any_of(std::span{extensions, count}, [&](int extension) {
    std::size_t size = 0;
    SSL_client_hello_get0_ext(ssl, extension, &bytes, &size);
    return size > kListBytesMax && !is_opaque(extension);
  });
}

int check_hello(SSL* ssl, int* alert, void*) {
  if (!is_bloated(ssl)) return SSL_CLIENT_HELLO_SUCCESS;
  *alert = SSL_AD_ILLEGAL_PARAMETER;
  return SSL_CLIENT_HELLO_ERROR;
}

}  // namespace

void refuse_bloated_hellos(SSL_CTX* context) { SSL_CTX_set_client_hello_cb(context, check_hello, nullptr); }

}  // namespace tallyrun::net
