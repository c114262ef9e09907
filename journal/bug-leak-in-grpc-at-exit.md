# A leak in gRPC failed a sanitized test

On a machine with a load of over 150, `services.1` passed all its cases, and LeakSanitizer then reported 24 bytes from gRPC's
`ThreadPool::StartThread`. That is the argument of a new thread of its pool, which the thread frees. Presumably one was starting as the
program exited. It was seen once, and not reproduced.

None of our objects is in it, so `.ci/lsan-suppressions.txt` names that one function.
