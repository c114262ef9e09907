# B133: Python ended the program's own PKCS#11 sessions

**Found by** an outside test of keys, users and `verify`. After any failure of a token, the program's own handles were given out anew, and its next signature was made with the producer's key.

**Cause.** The library called `C_Finalize`, and a module has one state for the whole process.

**Fix.** The module runs in a child process, one for each key, and a restart is a new child. The parent keeps the PIN, and checks every signature. Merely never finalizing was no option: SoftHSM then never finds a token again. Nor can the library tell whether the program has begun to use the module since.

**Cost, and what is left.** A process for each key, an exchange over a socket for each signature, and a start of Python for each attempt while the token is away. None of that was timed.

**Test.** `test_python_finds_it_again_under_every_name_and_leaves_the_programs_sessions_alone`, which failed before.
