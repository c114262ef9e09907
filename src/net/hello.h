// A bound on the bytes of a TLS handshake is none on its memory. OpenSSL turns some lists in a client's hello
// into objects of 35 times their size, and keeps those for as long as the connection lasts.
#pragma once

struct ssl_ctx_st;

namespace tallyrun::net {

// Makes a server refuse a hello with a longer list than any client needs, before it is parsed.
void refuse_bloated_hellos(ssl_ctx_st* context);

}  // namespace tallyrun::net
