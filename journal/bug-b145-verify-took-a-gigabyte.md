# B145: `verify` took a gigabyte for a file of 4 MB

**Found by** an outside test of keys, users and `verify`. The file was nested lists.

**Cause.** Protobuf's parser of JSON limits only the depth of objects.

**Fix.** Brackets are counted first. A true file has at most three lists, and about one object for each 64 bytes.

Commas are counted too, and so are the entries of the binary form, where 6 MB of empty tips took 200 MB.

**Cost.** JSON is parsed twice.

**Test.** `test_a_file_of_brackets_costs_no_more_than_one_of_spaces`. Before, 6 MB took 1.6 GB.

## Every other file

Each command that reads a file was then given a costly one, of 4 MB where the size matters. These are single runs.

| file | before | now |
| --- | --- | --- |
| a roster, proposal or entry of empty tables | 944 MB | refused unparsed |
| a configuration or scenario with one key of many dots | a crash, when the parser's stack ran out | the same |
| either, with a list of zeros | 171 MB | the same |
| an archive's index of empty entries | 147 MB | checked as a certificate is |
| an index whose streams each span countless files | 10,000 files sought for each stream | the streams share that number |
| an index that repeats one end | a quorum's signatures for each repeat (read from the code) | checked once |
| a scenario of 200 bytes with 65,000 sites | over 8 s; 5,000 take 1.2 s, and it grows as the square | at most 4,096 sites, and four million for all its events |
| `/dev/zero` | read until the kernel killed the command | a pipe or a device gives at most 64 MiB |

The limit on dots was there already, but only for rosters. All TOML now passes `check_toml_cost`, which allows 80,000 values and one more for each 12 bytes. The densest roster has one for each 16.
It passes over strings, since a name may be all dots and a stored roster must still open.

Key files, PINs and requests for certificates had small limits already. `submit` reads its lines one by one. A roster's history is expanded only as far as its signatures are true.

**Tests.** `TomlCost.…`, and `tests/shipping/costly_files_test.py`.
