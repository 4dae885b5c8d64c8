# A change of a history folder's owner or mode is told as a loss

Status: fixed, on file systems that keep birth times

**Found by:** a replay of other systems' bug reports.

**How it showed.** After `chown -R` between two clean runs, a desk got every message, a `Loss` for `>`, and exit code 3.

**Cause.** The folder's stamp is its change time, which any change of its attributes moves.

**Fix.** The modification time alone would not do: `rsync -a` restores it, so a restored backup would lose an epoch in silence. A close now leaves a small file with the stamp, the folder's modification time and the file's own birth time, which no copy has.
While those hold, the noted stamp counts. Each start deletes the file. The segments' format is unchanged, so 51845137 reads the folder as before.

**Test.** `a_folder_whose_attributes_have_changed_is_still_known_to_be_whole`, and `a_stamp_outlasts_a_change_of_mode_but_not_a_restore_in_place`.

**Cost.** One more file and one more sync at a close.
