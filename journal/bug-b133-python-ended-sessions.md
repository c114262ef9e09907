# B133: Python ended the program's own PKCS#11 sessions

**Found by** an outside test of keys, users and `verify`. After any failure of a token, the program's own handles were given out anew, and its next signature was made with the producer's key.

**Cause.** The library called `C_Finalize`, and a module has one state for the whole process.

**Fix.** The module runs in a child process, one for each key, and a restart is a new child. The parent keeps the PIN, and checks every signature. Merely never finalizing was no option: SoftHSM then never finds a token again. Nor can the library tell whether the program has begun to use the module since.

**Cost, and what is left.** A process for each key, an exchange over a socket for each signature, and a start of Python for each attempt while the token is away. None of that was timed.

**Test.** `test_python_finds_it_again_under_every_name_and_leaves_the_programs_sessions_alone`, which failed before.

## The same in C++

p11-kit never stops a module that the program had started first. But if the library came first, merely destroying its last signer stopped the module, and ended the sessions that the program had opened since.

A first fix kept a module running until a token failed or was missing. It was then still stopped, since SoftHSM finds a token again in no other way ([B130](bug-b130-token-never-returns.md)), and PKCS#11 does not say who else uses a module.

**Fix.** No module is stopped before the program exits. If a key cannot work in this process, it tries once in a child, where the module starts anew, and stays there while that works. A wrong or missing PIN is not tried again there.
The child is the program itself: a constructor of the library sees a mark in the environment, and serves the session before anything else of the program runs.

| option | why not |
| --- | --- |
| A second program | A ledger that links the static library would have to ship it, and find it. |
| `fork` without `exec` | It inherits other threads' locks and the module's state, and keeps a copy of the ledger's memory. |
| `dlmopen`, or a copy of the module's file | Two C libraries share one array of thread-specific data. A copy shares whatever the module keeps in other libraries. |
| Always a child, as in Python | A plug-in or a set-user-ID program can start none, and a healthy token needs none. |

None of those was built. In such a program, a module like SoftHSM finds a returned token only after the program's restart.

**Tests.** `Token.LeavesTheProgramsLaterSessionOpenWhileItLooksForAnother` and `Token.IsFoundAgainThoughTheProgramHoldsItsModule`, which failed before.
