# B130: a token that was away was never found again

**Found by** an outside test of keys, users and `verify`. After SoftHSM's token was moved away and back, Python refused every batch if the URI named no module, or if two keys named one module by two paths. So did C++ beside a second, idle signer.

**Cause.** Some modules look for tokens only as they start. Both libraries counted on their own `C_Finalize` to stop the module, but p11-kit counts its users.

**Fix.** Python has [a process for each key](bug-b133-python-ended-sessions.md). In C++, a key that does not find its token ends the sessions of all the library's keys, and looks once more.

**Cost, and what is left.** While one token is away, each attempt on it makes the other C++ keys log in again. If a C++ program holds the module itself, it does not restart, since that would end the program's sessions.

**Test.** `Token.IsFoundAgainBesideAnIdleSigner`, and `test_python_finds_it_again_under_every_name_and_leaves_the_programs_sessions_alone`. Both failed before.
