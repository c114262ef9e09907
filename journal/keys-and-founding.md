# Founding with TLS, and keys on tokens

## The problem

A trial as a new user founded four members with TLS in 50 commands, 20 of them `openssl`, and every later command needed three
`--tls` options. Keys were only hexadecimal files, while banks keep signing keys in HSMs.

## Who certifies clients

| option | why, or why not |
| --- | --- |
| One authority for the network | TLS is only between a member's node and its own clients. Whoever held this key could call every member's node. |
| The node's machine makes the clients' keys | It saves no command, and a secret would travel. |
| Self-signed certificates, pinned on both sides | No authority, but the node hangs up on all clients when its list of trusted certificates changes, and a bank's own authority would need a second design. |
| **An authority for each member, and ordinary requests** | Chosen. The node's checks stay as they were, and a bank can give the same request to its own authority. |

The producer's public key travels in the request's file, and the authority's certificate in the answer's. So one file goes each way.
A ledger runs `client create` and can submit; a node runs `member create`, `member format` and `node`; a governor `keygen` and `sign`;
whoever assembles the roster `create` and `apply`. `founding_test.py` counts them, with a folder for each party.

A request is input from another machine. Only its key and common name are taken. The name becomes a file's name and selects roles, so it must be plain and
may not be `operator`. A client's certificate has `clientAuth` only, or one client could pose as the node to another.
A public key may be given as a PEM file, but not as a file of digits: a secret key's file looks the same, and one slip would publish it in the roster.

## Tokens

| library | why, or why not |
| --- | --- |
| libp11's engine for OpenSSL | Engines are deprecated. Not tried. |
| GnuTLS | A second TLS library, for one call. Not tried. |
| **p11-kit** | Chosen. It parses RFC 7512 and loads the registered modules. Python uses PyKCS11, with p11-kit as its default module. |

A member's key stays a file: the node also derives X25519 secrets from it.

After any failure the signer drops its session and module, and looks for the token afresh. So "away" needs no state of its own. A batch that cannot be signed takes no number.
It fails at once, since a token that is away wants a person. Two rules protect the PIN's few tries: exactly one token must match, and a PIN that was refused is not offered again.

Errors are built from the token's label, never from the URI. A URI in the wrong option came back in "cannot read ...", PIN and all, so the command also cuts any URI out of its last message.

`seq N | tallyrun submit --lines` to one node over TLS, on a busy 32-core machine, alternately:

| key | 5,000 batches | 500,000 records, with `--records` |
| --- | --- | --- |
| a file | 0.26, 0.27, 0.28 s | not timed |
| SoftHSM 2.6.1 | 1.89, 2.14, 1.75 s | 1.29 s, once |

So this token adds about 0.33 ms to a batch, and records hide that. No hardware token was tried.

## Wrong guesses

- p11-kit's iterator would have found the tokens, but it is declared unstable.
- `p11-kit-proxy.so` is not installed with the library, which is itself that proxy.
- p11-kit drops the spaces in a URI, so `token=the bank` matched nothing, and a path with a space was not found.
- A PIN file with a space at its end cost one of the token's tries. It is now trimmed.
