# Any local user could make root's `lineside stat` open a file, hang, or eat all memory

Status: fixed

**How it showed.** On real processes, a user swapped a page of counters for a pipe that only root may open, and `stat` opened it and
blocked. A page of 900 KB made `--prometheus` want 16 GB, and a name of 70,000 bytes panicked it. A user could also pose as anyone's series.

**Cause.** The reader looked at a descriptor's link and then opened it afresh, and bounded nothing but a page's length.

**Fix.** A descriptor is held with `O_PATH`, and opened only if it is on the device of nameless files in memory. Its name proves nothing:
with a mount namespace any file can have it. A page has at most 64 KiB, 256 counters and names of 64 bytes, and another user at most
512 pages. Series carry a `uid` label, and none is written twice.

**Tests.** `stat::a_file_that_poses_as_a_page_is_not_opened` and `a_series_that_is_added_twice_is_written_once` in `lineside-cli`, and
`a_page_with_longer_names_or_more_counters_than_any_process_has_is_passed_over` in `lineside`.

**Cost.** The new label starts every series afresh. Root is shown 512 publishers and subscribers of each other user, and is warned if there are more.

**Attacked by someone else:** Pages with a time in the future, the largest count and values, a sparse terabyte, 256 counters of one name, quotes, and no or odd length were read in all three formats. Nothing hung or panicked. They were the reader's own, so the limit for other users was not tried.
