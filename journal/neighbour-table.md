# A thousand desks fill the neighbour table

**Problem.** Linux keeps 1,024 ARP entries for the whole machine (`gc_thresh3`). A publisher takes one for each desk on its subnet that it answers, and one for each
group. The lab could not show an overflow, since its entries are permanent, and those are not counted.

**Method.** The real `lineside pub`, at 5 messages a second for a minute, on Debian's kernel 6.1 with stock settings, in QEMU with software emulation. Its card is a tap in a
network namespace, which has one address for each desk. Twenty desks are real subscribers. From about the tenth second, each of the other addresses sends a real desk's knock every
4 s or so, and the publisher answers it. A counter at the tap sees the multicast. One run of each.

A first try with 1,100 real subscribers showed nothing: the emulated publisher fell behind their requests, and its table stayed at 570.

| Hosts | `gc_thresh3` | Build | Multicast packets in 5 s, once all have knocked | The publisher | `doctor` on its host |
|---|---|---|---|---|---|
| 900 | 1,024 | 0.1.0 | about 290 | exit 0 | passes |
| 1,100 | 1,024 | 0.1.0 | **0**, from 1,024 entries to the end | no warning, no failure counted, exit 0 | blames a firewall |
| 900 | 1,024 | now | about 260 | exit 0 | warns: 901 hosts of 1,024 |
| 1,100 | 1,024 | now | **0** | names the table and the cure, counts overflows, exit 1 | fails `arp`, with the cure |
| 1,100 | 4,096 | now | about 280 | exit 0 | passes |

The twenty desks had all 300 messages in every run, by unicast where multicast had stopped, since their entries were made first. A newcomer hears nothing, and a thousand would not fit the budget for unicast.

**Noticing.** The kernel hides the error unless the socket has `IP_RECVERR`. With it the send gives `ENOBUFS`, as a full queue also does. So that only raises the question, and the kernel's
own count of refused entries answers it: two readings a second apart, on a thread of their own. They come from `RTM_GETNEIGHTBL`, since the files in `/proc` exist only in the first
network namespace. The kernel's count of entries was no use for a warning beforehand, because it includes the permanent entries of every namespace. `doctor` counts this namespace's other entries.

A `doctor` on another host can only point at the publisher's.
The project's tests give the two judgements made-up readings, because the real table belongs to the whole machine.

**Answering fewer desks may not be enough.** This is from knowledge of the kernel, and was not run. A desk's own ARP request makes an entry that cannot be evicted for 5 s, while a group's can be at any time. Only a privileged process can make a group's entry permanent.

**The cure** is to [answer the rest by multicast](bugs/a-crowded-subnet-stops-multicast.md).
