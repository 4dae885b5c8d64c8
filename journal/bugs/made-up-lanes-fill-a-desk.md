# 2 MB of datagrams took 614 MiB at a desk, and it stayed taken

Status: fixed

**How it showed.** 40 made-up publishers of 1,000 lanes each sent two short datagrams on every lane, on the fake clock. It takes a bus with no key, or a holder of the key.

**Cause.** Lanes were capped for each publisher and not for the desk, each can hold 28 KiB, and a dead publisher kept its own.

**Fix.** A desk follows at most twice `groups` plus 2,048 lanes and shadows, and fetches the streams of any other. When there is no room,
a publisher whose window has expired gives up its lanes.

**Tests.** `the_lanes_of_made_up_publishers_...` and `dead_publishers_give_up_their_lanes_...`, in `forged_tables.rs`.

**Attacked by someone else:** 74 scenarios of delivery, windows, fetching and subscriptions pass with room for only two lanes.
