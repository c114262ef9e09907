# B70: a padded cut passed every check, and no ledger could read it

**Found by** an outside test of the clients. Signatures of strangers brought a true cut to just under the size of a request. Python also passed a voter's number that C++ called malformed.

**Cause.** Signatures that did not hold were skipped, whoever they named. Unknown fields could pad a cut in the same way.

**Fix.** A certificate is false if a signature is not in the name of one of its voters, and malformed if it has an unknown field. The node, the command and both libraries apply that.

**Cost.** A later release cannot add a field to a certificate that these clients are to check. Three published vectors are refused with other words.

**Tests.** The vector "a stranger to spare", `Certificates.HaveNoFieldThatNobodyHasSigned` and `test_no_field_passes_that_nobody_has_signed`.
