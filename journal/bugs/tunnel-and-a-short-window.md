# A desk behind a tunnel that meets a busy publisher late goes on losing messages

Status: open

**How it shows.** In 1 of 7,400 random worlds on the fake clock, with a window of 2 s and a hold of 64 KiB, messages still expired at a desk behind a tunnel 1.2 s after its last fault. They were named.

**Cause.** The MTU is found in half a second, but the desk has a whole window of the feed to fetch, and stays at the window's edge for most of a second more. Why has not been traced, and no fix has been tried.

**Test.** `a_desk_behind_a_tunnel_that_meets_a_busy_publisher_late_soon_stops_losing`, which is expected to fail.
