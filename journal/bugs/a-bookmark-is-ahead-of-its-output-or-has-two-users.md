# A bookmark outlives its output, or has two users

Status: fixed

**Found by:** an outside test that imitated a loss of power, and a review.

**How it showed.** After a loss of power, a log lacked 400 of 500 messages, and the next run gave 0. Two processes could share a bookmark and its draft, and a save reset its mode.

**Cause.** The output was only flushed. Nothing locked the file.

**Fix.** `sub` syncs its output first, if that is a file. The user locks the bookmark's file, and each draft before that takes its name.

**Test.** `a_bookmarks_file_has_one_user_and_keeps_its_mode`. The sync was checked only on ext4 on a loop device.

**Cost.** One more sync for each save, five times a second.
