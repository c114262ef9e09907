# The tarball

The program needs some 65 shared libraries in Debian 12's versions, so it ran nowhere else. A member with another Linux, or an empty container, needs one file to unpack.

| option | why, or why not |
| --- | --- |
| A static program | It cannot safely load a vendor's PKCS#11 module, and it would be a second build, beside the one that the tests run. |
| Bundled libraries, with the loader's path patched in | That path must be absolute, so it runs from one folder only. |
| Bundled libraries, and a shell script that calls the loader | An empty root has no shell. |
| **Bundled libraries, and a static launcher** | Chosen. Some 30 lines of C start the very program that the package has. |

Only the last was built. It is 18 MB, and 51 MB unpacked, against the package's 4.3 MB. `package_test.py` runs two nodes in a root that has nothing else, not even `/proc` or `/dev`.

- The launcher finds itself by `AT_EXECFN`, which needs no `/proc`.
- A process is named after its loader, so the loader is copied as `lib/tallyrun`.
- `/proc/self/exe` is the loader too, so `tallyrun up` starts its nodes by a path that the launcher leaves in the environment.
- The libraries get no updates from the host. The tarball lists their versions and licences.
- A token's module runs on the bundled C library. One that needs a newer one than Debian 12's will not load.

The installed manual had 88 dead links, mostly into the journal. Installing the journal would only move them, since that links to the code.
So a link to what is not installed becomes its path in the source, as plain text.
