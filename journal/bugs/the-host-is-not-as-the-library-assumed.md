# The host is not as the library assumed

Status: fixed

These came from trying situations that users of other buses have reported, and from reading the transport against the kernel.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One interface with a name in Latin-1 stopped every program | The netlink library decodes every attribute of an answer, and one failure cost the whole dump | Answers stay bytes, and only wanted attributes are decoded. Interfaces are asked about by index. Files in /proc that hold names are read as bytes | `names_that_are_not_utf8_stop_no_publisher_even_on_its_own_interface` |
| After `chroot`, a desk held 20 groups at most | With no /proc its namespace was unknown, and that was read as changed | Only a namespace that is known to differ counts | `a_desk_joins_more_groups_than_one_socket_holds_after_a_chroot` |
| A forked worker kept a closed desk's groups, and 31 MiB in its socket | Only one of the sockets was replaced in the child | Every lasting socket is | `a_forked_worker_keeps_none_of_its_parents_groups_or_ports` |
| Beside 1,100 `extern_learn` neighbours, a desk without multicast was up to 2.8 s late | The publisher counted entries that the kernel exempts, found the table overfull, and dropped the desk to the relay, which it could not hear | It exempts what the kernel does. A host that knocks or is sent copies is the last to lose the direct way | `entries_that_are_permanent_or_kept_by_another_program_are_not_counted`, `a_host_without_multicast_keeps_the_direct_way_in_a_table_that_others_have_overfilled` |
| With 20,000 addresses, each change of one delayed messages by up to 118 ms | They were listed on the sending thread, with a new socket to name the interface of each | Names and flags are asked once for each interface, and a list of over 256 is made by another thread. A process that began with few addresses now starts to watch for changes once there are many | `a_host_that_gains_many_addresses_has_them_listed_by_another_thread_and_only_when_they_change` |
| With over some 450 words of groups there was no socket filter, and the warning blamed `optmem_max` | Linux allows 4,096 instructions | A filter that is refused is made coarser, a bit for 2, 4, up to 32 groups, until it is taken. That serves a low `optmem_max` too | `scattered_groups_that_outgrow_an_exact_filter_are_passed_and_distant_ones_are_not` |

**Measured.** Beside 20,000 addresses, of which one changes each second, a feed of 1,000 messages a second had a p99 of 165 ms and a worst delay of 199 ms on 72cf84a4. It now has 1 and 5 ms, and 1 and 4 ms with no changes (real, four cores, one run each).

**Why the neighbour count is still ours.** The kernel keeps the number that its limit applies to (`gc_entries`), but tells only the total, which includes exempt entries.
So the count can be wrong again, and the second half of the fix is what makes that harmless. It is limited to an eighth of the table, because a table that overflows stops multicast, and every host would then claim the direct way for good.

**Left.** A thread that is both in another network namespace and without /proc would join groups in that namespace. On a host of over 256 addresses, a change is followed a second later than on others.
