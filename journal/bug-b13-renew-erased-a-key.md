# B13: `member renew` erased a key in the certificate's file

An outside test kept the node's certificate and key in one PEM file. The renewal wrote back only the certificate, and the node did not start again.

It now replaces the text of the first certificate, and leaves every other byte. The file [keeps its mode](bug-b14-renew-as-root.md), so the key stays secret. This costs nothing.

Test: `test_a_renewal_keeps_a_files_owner_mode_and_other_contents`.
