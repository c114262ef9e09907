# B245: `consumer set --since` still widened a consumer after a lost disk

**Found by** outside tests of 0.7.0, before its release.

**How it showed.** A node with many consumers lost its disk. The command then gave a consumer of one stream a position in all, and no member trimmed the others any more.

**Cause.** The node listed that consumer by the short form of its name, so the command took it for a new one.

**Fix.** It also looks for the short form, as `archive` does. No other command looks a consumer up in the list.

**Cost.** None.

**Test.** `test_not_even_if_a_lost_disk_has_left_only_a_short_form_of_its_name`.
