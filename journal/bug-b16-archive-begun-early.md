# B16: an archive that was begun with a new or upgraded node never archived

An outside test of the operator's commands started a node and its archive together. The first cut lacked streams, yet the archive counted as begun. From then on it asked for their first batches, which were trimmed, and held back all trimming.

The archive now always takes the oldest block that the node has. `begun` only decides whether a skip is reported as a fault, and is set once the node has caught up and the archive has reached every stream. An archive that is stuck already reports one fault, and goes on. This costs nothing.

Test: `test_an_archive_whose_first_cut_had_no_streams_gets_them_later`.
