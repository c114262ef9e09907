# B133: Python ended the program's own PKCS#11 sessions

**Found by** an outside test of keys, users and `verify`. After any failure of a token, the program's own handles were given out anew, and its next signature was made with the producer's key.

**Cause.** The library called `C_Finalize`, and a module has one state for the whole process.

**Fix.** The module runs in a child process, one for each key, and a restart is a new child. The parent keeps the PIN, and checks every signature. Merely never finalizing was no option: SoftHSM then never finds a token again. Nor can the library tell whether the program has begun to use the module since.

**Cost, and what is left.** A process for each key, an exchange over a socket for each signature, and a start of Python for each attempt while the token is away. None of that was timed.

**Test.** `test_python_finds_it_again_under_every_name_and_leaves_the_programs_sessions_alone`, which failed before.

## The same in C++

p11-kit never stops a module that the program had started first. But if the library came first, merely destroying its last signer stopped the module, and ended the sessions that the program had opened since.

**Fix.** A module that has had a token keeps running until a token fails or is missing, or the program ends.

**What is left.** At such a failure it is still stopped, unless the program had started it, or uses it through p11-kit. SoftHSM finds a token again in no other way ([B130](bug-b130-token-never-returns.md)), and PKCS#11 does not say who else uses a module.
A child process would mend it, as in Python, but the library would have to ship a program. That was not built.

**Tests.** `Token.LeavesTheProgramsLaterSessionOpenWhenItsLastSignerGoes`, which failed before, and `KnownIssueOfASharedModule.…`.
