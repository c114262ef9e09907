# Nodes of 0.2.0 and 0.3.0 took each other for their like

**Found by** an outside test of the upgrade, and by reading. An upgrade node by node stopped the network.

**Cause.** Starts, rosters and revocations had new rules and messages under the old wire format, 8. An old voter's vote counted, though it honours none of those rules.

**Fix.** The wire format is 9, and 8 is not spoken. The handshake fails, and both logs say why. Speaking both would need the waivers and vouching whose losses this release ends.

**Cost, and what is left.** Members restart together, although the manual of 0.2.0 promised upgrades one at a time.

**Test.** The handshake's refusal of another version is tested in `src/net`. No test runs the old program.
