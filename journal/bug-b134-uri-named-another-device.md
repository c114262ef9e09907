# B134: parts of a token's URI were ignored

**Found by** an outside test of keys, users and `verify`. A URI that named an absent device by its library, slot or module sent the PIN to the only token that was there.

**Cause.** Only the token's own attributes were compared. p11-kit also takes a mistyped attribute of the query for a vendor's.

**Fix.** Each attribute that names a device is honoured or refused. C++ matches libraries, slots and `module-name`. Python refuses those.

**Test.** `test_a_uri_that_names_another_device_finds_none`, which failed before in all four cases.

A later test named two devices in one URI, by repeating an attribute or by both `module-name` and `module-path`. The last one won. Such a URI is now refused: `test_a_uri_that_names_two_devices_is_refused`.
