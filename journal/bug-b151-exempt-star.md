# `consumers.exempt = ["*"]` exempted nobody

**Found by** outside tests of 0.6.0.

**How it showed.** In the same file `"*"` lists all clients. Here it was taken, matched no consumer, and the ledger's batches were erased after the longest lag. So it went with `"Ledger"` and `"ledger, audit"`.

**Cause.** Any text was taken, and compared as it stood.

**Fix.** `"*"` exempts all, and case does not matter. An entry that no consumer can be called is refused with the file. One that matches none of the node's consumers is logged as a warning.

**Rejected.** Passing nobody while an entry matches nothing would also catch `"legder"`. But an exemption may be written before its ledger has run, and every disk would then fill.

**Tests.** `AnExemption.…` and `Config.AnErrorNamesTheFileTheLineAndTheRemedy`.

**Cost.** A node whose list has an impossible name does not start until that is put right.
