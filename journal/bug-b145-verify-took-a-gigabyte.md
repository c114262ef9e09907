# B145: `verify` took a gigabyte for a file of 4 MB

**Found by** an outside test of keys, users and `verify`. The file was nested lists.

**Cause.** Protobuf's parser of JSON limits only the depth of objects.

**Fix.** Brackets are counted first. A true file has at most three lists, and about one object for each 64 bytes.

Commas are counted too, and so are the entries of the binary form, where 6 MB of empty tips took 200 MB.

**Cost.** JSON is parsed twice.

**Test.** `test_a_file_of_brackets_costs_no_more_than_one_of_spaces`. Before, 6 MB took 1.6 GB.
