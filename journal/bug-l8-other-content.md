# L8: `submit` saved other content than it was given

**Found by** the outside review of 88358b7.

**How it showed.** `tallyrun submit '[{"amount":"1,000"}]'` saved two batches, cut at the comma, and the text `status` was dropped. From a pipe that
did not block, "pay B 1000" was saved as "pay B 10". The exit status was 0.

**Cause.** Two libraries that guess. CLI11 reads brackets as a list, and a command's name or `++` as syntax, wherever they stand. C++'s streams
report an error as the end of the input.

**Fix.** Both as rules for the whole program.

- `cli/arguments` parses for every command. Brackets, `++` and the names of commands are plain text. Numbers are decimal and finite: `010` was eight, and `-1` the largest
  count. An empty argument is an error; it used to mean zero, or that the option was not given.
- `base/read` tells an error from the end, and waits for a descriptor that does not block. The configuration, rosters, TLS files and scenarios had the same flaw, and use it too.
- `cli/input` reads and checks all texts or files before the first is signed. Lines are saved up to the first that is at fault, and the error says which that is.
- A closed standard stream gets a stand-in that fails. A library's descriptor used to take its number, and was then read as input.

**Found afterwards.** The text `-hold` was read as `-h`: help was printed, nothing was saved, and the exit status was 0. It is an error now.

**Tests.** `Input` in `tests/shipping/submit_test.py`, and `Read.TakesNoErrorForTheEnd`.

**Cost.** Texts, `--file` and `--lines` exclude each other now: mixed, they were reordered or ignored. All files of one run are in memory at once.
