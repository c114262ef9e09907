# B135: a URI in capitals became a key file

**Found by** an outside test of keys, users and `verify`. `keygen PKCS11:...` wrote a plain secret to a file with the PIN in its name.

**Cause.** Five places each compared the scheme in lower case.

**Fix.** C++ has one function that finds a URI in any case, and Python ignores the case too. No secret is written to a path that has a URI anywhere in it, which covers a space before the scheme.

**Test.** `test_no_spelling_of_a_uri_becomes_a_file`, which failed before.

## A scheme that is mistyped, or cut off

An outside test still got the PIN into a file's name with `pkcs#11:`, and into a message by leaving out `NAME=`, since the URI was then split at its first `=`.
A text with `pin-value=` in it is now treated as one with the scheme, in C++ and Python. A text that should be a public key is repeated only if it names a file.
Test: `test_a_mistyped_or_misplaced_uri_shows_its_pin_nowhere`.
