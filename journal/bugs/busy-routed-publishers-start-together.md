# Forty busy publishers that start together swamp a router in sparse mode

Status: partly fixed

**How it showed.** A publisher whose copies would pass 64 KiB a second skipped [the quiet start](../routers.md#a-quiet-start), and every publisher at the peak is one. In a model of a rendezvous point that takes 250 packets a second,
forty such filled its queue of 16 s at once, and their lanes were not heard for over 20 s. A few desks can fetch everything meanwhile. A thousand cannot, and lose messages, with notices.
On FRR, `sparse-busy` lost 122,961 deliveries of 140,781, on a busy machine.

**Cause.** Each packet of a new sender and group takes the rendezvous point's processor until its tree stands, and the word that it stands waits in the same queue. So data on a lane with no tree keeps that tree from being built.

**Fix.** No routed lane carries messages at the start until it has been probed, once (`publisher/quiet_start.rs`). Busy publishers take turns too, but short ones. If desks could not fetch what is published meanwhile, it waits in the window,
and is then let out as after a pause.

**What failed.** Probing only the lanes of the first map: the second was finer, and flooded. Beginning after 1 or 2 s: heartbeats' trees were not yet built, and one publisher that opens too soon swamps all the rest.

**Tests.** `nor_do_forty_busy_ones`, on the fake clock with that model. It fails without the fix, and passes in three other draws.

**Cost.** The turns go by the clock, so they cost as much behind quick routers. A busy routed publisher alone opens its lanes after about 0.12 s, and not 0.06 s. Of forty, the first opens after 3 s and the last after 7.3 s, and until then its
topics may be `Behind`. What is let out then has less than a whole window left in which to be fetched, and a crash meanwhile loses it. With `sources` nobody waits.

**Left.** **It is not enough on FRR:** with the cores to itself, `sparse-busy` still loses 20,915 of 140,781 ([every run](../routers.md#every-run-on-the-present-recovery)).
A rendezvous point that is slower than the model, or a window much under 10 s, can still be swamped: `nor_do_they_with_a_window_that_is_shorter_than_their_turns` is expected to fail. Desks could say when a probe has come, which would also spare quick routers the wait. Shadows and later maps are probed only 70 ms or less ahead.
