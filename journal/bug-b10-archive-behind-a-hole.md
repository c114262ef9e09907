# B10: an archive went on behind a hole

An outside test detached the archive's volume for a few seconds. `archive` made its folders again below the mount point, wrote there and committed. Back on the volume it wrote beyond the file's end, and the nodes trimmed what belonged in between.

The writer opened each file by its path, and created what was missing. It now holds its folder open as [the stores do](bug-b11-volume-mounted-late.md), checks a file's length before each block, and checks the folder's place before and after it writes the index. It exits with 1 if either is wrong. That costs one `stat` for each block.

Test: `test_an_archive_stops_when_its_folder_is_moved`.
