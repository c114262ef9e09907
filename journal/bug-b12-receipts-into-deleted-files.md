# B12: batches were confirmed into deleted files

An outside test of everyday mishaps deleted the segments of running nodes. A later batch was delivered to all, got a certificate, and was in no file.

`fdatasync` succeeds on an unlinked file. Every sync now ends by comparing the open file's device and inode with those of its path, and fails if they differ. A link count would miss a file that was moved, or mounted over. The store then takes no writes until a restart, which fetches what is missing from the peers.

It costs two `statx` calls for each synced file, on the path of every receipt; their time was not measured. The simulated disk does not make this check.

Test: `OnARealDisk.ConfirmsNothingIntoADeletedSegment`.
