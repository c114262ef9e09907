# TLS handshakes took a node far beyond its memory

**Found by** a reviewer of the fixes of S1 to S11.

**How it showed.** With 13 MB of hellos to the API and the key port, a stranger took a node with a limit of 256 MB to 489 MB. A client with a certificate and no role took it to 1,073 MB, with 500 idle connections.

**Cause.** [We had bounded](bug-s4-clients-exhaust-memory.md) the bytes of a handshake, and not what OpenSSL makes of them. A hello may list authorities. Each empty name of 4 bytes becomes an object of about 140,
which stays as long as the connection. Certificates that a client sends beside its own stay alike.

**Fix.** Both servers look at a hello before it is parsed, and refuse it if any list in it has over 512 bytes (`net/hello`). The API drops the other certificates once it has checked the chain.

**Tests.** `Handshakes.…` and `Listener.ParsesNoHelloThatNamesHundredsOfAuthorities`.

**Cost.** A client that names more than a few authorities in its hello cannot connect. gRPC names none.
