# B18: the documented backup did not start a node with TLS

An outside test of the operator's commands restored `member.key`, `node.toml` and the roster. The node lacked its certificates, and no command made them again.

`member renew` now makes whichever TLS files are missing, for the hosts in the roster, and gives them to the owner of `member.key`. The manual's backup includes those files, since a new authority means new certificates for all clients.

The node does not do this by itself: its configuration is read-only under systemd, and a new authority would shut out every client without anybody having asked.

Test: `test_a_backup_without_tls_files_restores_a_node`.
