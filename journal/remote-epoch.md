# The split of `Feed`

The subscriber's type for one epoch of one publisher had 78 fields, and 139 methods in 14 files, all of which could reach every field. Its name also clashed with the guide's *feed*, which is everything under one name.

It is now `RemoteEpoch`, and 63 of its fields are in five parts: `Lifecycle`, `Admission`, `LiveReception`, `Recovery` and `Discovery`. The plan had four parts. Admission became a fifth, since its fields belong to none of the others.

Only code was moved. The simulator's reports for `bad-day`, `crash-loops`, `churn`, `multicast-fails`, `congested-port` and `state-half-start`, at `--rate-div 300 --desk-div 100`, were the same before and after, but for the wall-clock time.

**The split is shallow.** `LiveReception` took the two large functions that judge each packet and the lanes' mode. The other parts have few methods, and their fields are still open to the rest of the folder,
because nearly every method on `RemoteEpoch` reads `contact`, `liveness` and `streams` as well. Moving those would have been a redesign, with every other change waiting for it.
Turning `Lifecycle` into an enum belongs with the one table of epochs. The subscriber's variables are still called `feed`, and `handle_waiting_datagram` is still one function for data and control.
