# B135: a URI in capitals became a key file

**Found by** an outside test of keys, users and `verify`. `keygen PKCS11:...` wrote a plain secret to a file with the PIN in its name.

**Cause.** Five places each compared the scheme in lower case.

**Fix.** C++ has one function that finds a URI in any case, and Python ignores the case too. No secret is written to a path that has a URI anywhere in it, which covers a space before the scheme.

**Test.** `test_no_spelling_of_a_uri_becomes_a_file`, which failed before.
