# A feed that moves to a listed host stays behind for good

Status: fixed

**Found by:** an outside test of the operator's tools, on real processes.

**How it showed.** A feed had one topic in `publishers_file` and one that no rule matched. It was killed on a host that the list did not have, or no longer had, and started on one that it did. The second topic stayed `Behind`. Adding the first host to the list later announced the dead life.

**Cause.** Only lives with equal rights succeeded each other, so that an impostor could not end a rightful life. Nothing then ended the impostor either.

**Fix.** A life with fewer rights joins the lineage of a rightful one that was born after it was last open. If the two overlapped, it ends as a dead twin does, with no `NameConflict`.

**Test.** `a_life_on_a_listed_host_replaces_a_dead_namesake_…` and `a_wider_list_does_not_revive_a_namesake_…`.
