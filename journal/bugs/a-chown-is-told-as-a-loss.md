# A change of a history folder's owner or mode is told as a loss

Status: open

**Found by:** a replay of other systems' bug reports.

**How it showed.** After `chown -R` between two clean runs, a desk got every message, a `Loss` for `>`, and exit code 3.

**Cause.** The folder's stamp is its change time, which any change of its attributes moves.

**Fix.** None yet, and none was built. The modification time would not do: `rsync -a` restores it, so a restored backup would lose an epoch in silence. The birth time of a file that each start makes anew should, but that needs free room, and a file system that keeps such times.

**Test.** `a_folder_whose_attributes_have_changed_is_still_known_to_be_whole` is expected to fail.

**Cost.** A false notice.
