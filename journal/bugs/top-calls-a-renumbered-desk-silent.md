# `top` calls a renumbered desk silent

Status: fixed

**Found by:** an outside test of the tools, `outside/finds/tools/top-calls-a-renumbered-desk-silent`.

**How it showed.** A healthy desk that had followed its host to a new address was also listed as `SILENT`, for ten minutes.

**Cause.** Publishers know a desk by its address, and reports from the old one had stopped.

**Fix.** The first hello from the new address has the old one's token. The publisher then does not list the old one as it falls silent. It serves it as before, so a copied hello cannot cut a desk off, and a later report undoes the mark.
Matching by name and port in `top` was rejected: it would hide a crashed desk where names are shared or unset.

**Test.** `a_desk_that_has_moved_is_not_listed_at_its_old_address`.
