# A first walk through the manual

Tests run the manual's commands, but they cannot tell what it leaves out. So a model that had read only the README, the changelog and
`docs/` followed them at 659fd0a6. No person has done so yet, and a model reads every line, which people do not.

| step | outcome |
| --- | --- |
| `make` in a fresh clone, and the quick start | worked as written |
| `make release`; installing and purging the Debian packages; unpacking the tarball | worked. The purge kept the keys |
| founding four members with TLS, one of them in the package's folders and as its user | worked, with three commands for each party |
| 15,000 records from Python, while three nodes restarted in turn, its own too | all 15,000 were read |
| upgrading four nodes of a2d779ac, with a consumer in mid-stream | 4,002 batches were read once each. Old blocks could be archived and certified |
| an auditor's own certificate, an archive across a restart, `verify`, and a certified receipt | worked. An altered byte and another payload were both refused, with the place |

The machine has no systemd, so the units were not started.

## What the manual lacked

All of these are mended.

- The order of an upgrade. A new `submit` at an old node saves its batch, and then says that it "may have lost its place". Old clients work with new nodes.
- Python with TLS. Only `help(Node)` and `client.toml` showed that `tls_ca` is the client's own `ledger.crt`.
- `member certify` needs `--config`, and `verify` of a packaged node needs `--roster`.
- An auditor with the role of a reader can neither remove its archive's consumer nor fetch the roster.
- `member create` writes no `[http]`, so the alert rules had nothing to scrape.
- The page on upgrades did not lead to the changelog, nor that on auditing to single certificates. The link for tentative reading went to the wrong page.

## Messages that misled

5761a0b6 rewords these, but for the advice to `declare-current`.

- A founder whose peers have not started yet is advised to `declare-current`, and its client is told that "the node has not recovered yet". It has nothing to recover.
- Of a stream without batches, `verify` said that "the archive began after batch 0".
