# B14: `member renew` as root left files that the node could not read

An outside test of the operator's commands renewed as root, with a umask of 077. `write_text_file` renamed a new file over the old one, with root's owner and mode.

The draft is now private until it has the old file's owner, group, access list and mode. That also holds for rosters, proposals and an archive's index. A user who may not give files away keeps the group and the mode. It costs a few system calls.

Test: `test_a_renewal_keeps_a_files_owner_mode_and_other_contents`.
