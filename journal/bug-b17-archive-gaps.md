# B17: an archive never got past a gap or a bad file

An outside test of the operator's commands saw an archive wait for good after a suspension, and one bad `.blocks` file hide all later ones.

The index could describe only one unbroken part of a stream. It now lists several, each with its own certificate, and has format 2 once there is a gap. `verify` names the missing batches and exits with 1. The reader goes file by file, and after a flaw goes on with the next file.

The part before a gap cannot get a newer certificate. Once its voters' keys are retired it is still printed, but only an older roster proves it.

A removed member can now [finish its archive](bug-archive-waits-for-a-certificate.md). Its named consumers [work too](bug-b17-removed-members-consumers.md).

Tests: `test_an_archive_goes_on_past_a_gap_and_names_it` and `test_a_bad_file_hides_no_later_one`.
