# `sub`, `watch` and `record` give 0 though a peer's name was never found

Status: fixed

**Found by:** an outside test of the operator's tools, `outside/finds/tools/record-gives-0-without-a-peer-that-is-not-found`.

**How it showed.** With no multicast, all three missed one of two publishers and gave 0. With multicast, `get` and `ls` heard both and failed.

**Cause.** [The first fix](a-peer-that-is-not-found-is-left-out.md) covered only `get`, `ls` and `doctor`, and took no account of multicast.

**Fix.** The three give 3, and a recording's last line says `cut_off`, so `replay` does too. One rule, `Resolver::left_out`, says when multicast makes up for a name.
To excuse it on any multicast would be wrong for a desk that hears its own LAN and lists only a remote site. So the multicast must come from another peer, and from an unlisted host for each name.

**What it cannot know.** A name has no address to compare. If a host that `peers` never listed publishes beside a listed one, it passes for the missing one, and the code is 0, with only the log's warning.

**Tests.** `operators/unfound_peers.rs`, and `a_name_that_is_not_found_is_left_out_unless_multicast_makes_up_for_it`.

**Cost.** A spare's name that does not exist while the spare is stopped now gives 3. So does a name service that is down for all of a command's run, even if multicast works.
