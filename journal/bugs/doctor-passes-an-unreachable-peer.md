# `doctor` and `ls` pass a desk that cannot reach one of its `peers`

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** A firewall dropped everything from one of two listed hosts, whose publishers heard each other. Both commands left it out and gave 0, in 4 runs of 4, while `sub` gave 3.

**Cause.** Only heartbeats named a publisher's neighbours, and an observer without multicast gets none. Silence alone proves nothing, since a listed host may be a spare.

**Fix.** With each Status a publisher sends a Greeting that names one host that it hears, in turn. A listed host that is named so, and has not answered 400 ms later, fails both commands. Three real runs of three then named it.

**Test.** `doctor_and_ls_with_peers_fail_if_one_publisher_of_two_cannot_be_reached`.

**Cost.** One more short datagram for each Inquiry. The protocol changes, but not its format. A host that no answering publisher hears still passes for a spare, and each names only about three hosts in the default wait.

**Attacked by someone else:** On real processes, `doctor` and `ls` passed a sound bus in 89 runs each, with 20% loss, 62 spare hosts, short jobs or late starts. But one naming is enough, so `doctor` blames a firewall if a listed host's publisher crashes between two knocks: 8 runs of 60 beside a crash loop. Some 5,500 Inquiries with a wrong token drew nothing, and 2,483 with the right one drew 52 Greetings and 52 Statuses, a twelfth of the bytes sent.
