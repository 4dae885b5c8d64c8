# Screens in a browser, bridges, and a list of every desk

A trial with real transit data found three small gaps. A wall display needed a home-made web server that carried staleness correctly. The documented pipe from a broker turned 285 protobuf messages into 7,249 fragments. And `top` showed 32 of 70 desks.

## `lineside web`

**What to send.** The first sketch forwarded the lines of `watch --json`. The page would then have had to work out which values are live, from epochs, disputes and several publishers, in a second copy of that logic.
The server instead looks each changed key up in its own watcher, and sends the verdict with the value. No update says when two publishers begin to dispute a key, so it looks at a shared topic in every frame.

**One desk, or one for each page.** A desk for each connection would give a whole picture for free. But every tab would be another desk for the publishers, and in `lineside desks`. So there is one, and a hub keeps the picture that was last sent.

**How a page knows that it is late.** A timer since the last frame is not enough: a slow browser reads old frames from its socket at a steady pace. Wall clocks need not agree either.
Each frame has the server's clock, and the first says when the request came. The page takes that for the moment at which it asked, so its ages err old, as a desk's do.

**The library.** The example used `tiny_http`, which has had no release for years. `axum` has server-sent events, and the example now uses the same server.

Real, on four cores of a busy machine, in headless Chromium, with five pauses each:

| Seconds until the page is grey | 100 keys | 200,000 keys |
|---|---|---|
| The feed is paused | 0.23 to 0.31 | 1.01 to 1.09 |
| The server is paused | 0.69 to 0.78 | 0.80 to 0.86 |
| The server is killed (once) | 0.05 | 0.2 |

With 200,000 keys, the frame that calls them all stale takes longer than the page's own limit, which then decides. That limit was 700 ms, checked every 100. It is now 600, checked every 50, to stay within a second.
The page was live 0.07 s after it was opened, or 1.2 s with 200,000 keys. It stayed live at 20,000 messages of 200 bytes a second. At 100,000 it was grey for 87% of the time, and live 2.9 s after the load.

## `pub --input jsonl`

A line that could hide a message is refused, such as one with a misspelt event and a payload. A notice of loss in the input gives exit code 3. We found no honest way to pass it on to desks, since `pub` has numbers of its own.
The NATS bridge does not reconnect, because core NATS cannot say what was missed meanwhile. Ending the epoch at least shows desks where the hole is.

In one real run each, it read 233,000 messages of 200 bytes a second on 500 topics, against 625,000 as plain lines on one topic. For 100 kB messages that was 1,070 against 1,880.

## `lineside desks`

A status has room for about forty desks, and chooses the worst. Paging it would have needed a stable order, so the list has packets of its own, in order of address. Each page has its own nonce, since a late answer to one page would otherwise pass for the next.
We could have asked the desks themselves, by multicast. That finds a desk with no publisher, but a thousand answers at once are the storm that the control plane avoids, and desks with `peers` would not hear it.

The library puts its version in each report, which adds five or six bytes. The simulator leaves it out.

## What an independent test found

- A line with an unknown `event` and no payload passed for one of `sub`'s notices, so a file of `{"event":"departure",...}` published nothing and gave 0. Only the notices that `sub` has are now passed over.
- The page fixed its offset from the server's clock as it connected. A server on another host, whose clock ran 50 ppm fast, would have stayed live 4.3 s longer for each day of the connection. A frame that seems to come from the future now corrects the offset.
