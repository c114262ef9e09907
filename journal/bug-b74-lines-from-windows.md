# B74: `submit --lines` signed the empty lines of a file from Windows

An outside test of the clients found it. Two payments became four batches, each with a carriage return.

**Cause.** Only LF ended a line.

**Fix.** A line ends with LF or CR LF.

**Cost.** A payload that must end in CR needs `--file`.

**Test.** `test_a_line_may_end_as_on_windows`.
