# `pub` and `put` gave signs of life that their source had not given

Status: fixed

**Found by:** an outside test of clients and connectors.

**How it showed.** A dead feed's topic was `Current` for 2 s after a notice of loss came through the pipe. `put --member --load --follow` made its snapshot live before its source had written a byte. A member whose source had said `-` called its backlog live.

**Cause.** Any input that was used up counted as life, and so did the load. Any numbered line undid `-`.

**Fix.** Only messages, changes, retirements, skips and empty lines count. So do the arguments of a `put` with no `--load`: scripts start members that way, and expect them to be live. At a member only an empty line undoes `-`, as only `alive` does in the library.

**Test.** `a_notice_is_no_sign_of_life`, `a_members_loaded_state_is_not_live_before_its_source_has_spoken` and `a_member_whose_source_has_gone_is_stale_until_an_empty_line`.

**Cost.** A member's source that writes `-` and never an empty line now stays stale. A source that writes neither is still taken to be up to date whenever the pipe is empty.
