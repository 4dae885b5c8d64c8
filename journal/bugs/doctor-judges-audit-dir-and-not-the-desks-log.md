# `doctor` judged `audit_dir`, and not the desk's own log

Status: partly fixed

**Found by:** an outside test of the fixes to the commands.

**How it showed.** It passed a desk whose log belonged to root, and failed one that could write only in its own log.

**Cause.** It tested only the parent folder.

**Fix.** It tests each log that this `desk_name` has on this bus. If it has some, a parent that cannot be written is only a warning.

**Test.** `a_desks_own_audit_log_is_judged_and_no_other_desks`.

**Cost.** Without `desk_name` it still judges only the parent.
