# A new list leaves the keys of a stray that stopped a minute before

Status: fixed

**Found by** an outside test of the tools: `outside/finds/tools/a-new-list-leaves-a-stopped-strays-keys`.

**How it showed.** An operator stopped a stray, and barred it a minute later. Running watchers kept its keys, and stayed incomplete.

**Cause.** A stream was judged by asking its epoch, which the subscriber had forgotten by then.

**Fix.** A stream remembers the hosts that its keys came from, and each new list is held against those.

**Test.** `a_new_list_removes_the_keys_of_a_stray_that_closed_long_before` fails without the fix.

**Cost.** Nine bytes a stream.

**A bug in the fix,** found by an outside test of it. The watcher went by where a life is heard from now, and not by the hosts that the subscriber had judged it by. So it deleted the keys of a host on two LANs that had moved to unlisted addresses.
`outside/finds/tools/a-renumbered-two-lan-hosts-keys-are-deleted` shows that. It has no test on the fake clock, whose scenes have one LAN.
