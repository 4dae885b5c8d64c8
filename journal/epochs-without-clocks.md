# Epochs without clocks

## The problem

A restarted publisher must be a new epoch, and the old one must end before the new one's first message. There is no disk
to count lives on, the wall clock may have been set back, and packets of a dead life can arrive at any time. Two live
processes may also share a name by mistake, and then neither is "old".

## Options

Only the last was built. The others fail a required case on paper, so there are no figures for them.

| Epoch is | Fails when |
|---|---|
| A counter on disk | There is no disk, or the publisher moves to another host. |
| The wall clock at start, highest wins | The clock is set back: the new life is ignored as a straggler. |
| Random, last heard wins (as NORM's instance id does) | One straggler ends the living epoch. Twins end each other for ever. |
| Random, with a list of dead ones | A subscriber that never knew the dead epoch takes its straggler for a restart. |
| **Random, and proven alive by a nonce** | It costs a round trip, and a subscriber that cannot be heard cannot begin. |

A Welcome that echoes our nonce was written after we sent the Hello and before we got the answer. That pins the
publisher's uptime to our own clock from both sides, and later heartbeats extend it. So for each epoch we have a time by
which it was certainly born and a time at which it was certainly alive. Neither can be moved the wrong way by delay, by a
full socket read late, or by a recording. `subscriber/succession.rs` decides everything from those two.

The price is the hand-over. A new epoch waits until the old one has missed three heartbeats, because until then they
could be twins. After an instant restart its first messages are held for about 150 ms.

## What the first version got wrong

All were found by reading it as an adversary, and each was shown by a failing test under a fake clock before it was
fixed. The tests are in `crates/lineside-proto/tests/scenarios`.

| Bug | Cause | Now |
|---|---|---|
| A short life vanished, with its messages in memory and no notice (`a_life_that_ends_while_waiting_for_its_turn_is_still_told`). | An epoch that was replaced while still waiting for its predecessor was ended without being begun. | Epochs are sorted into turns, and each is begun before it can be ended. |
| A short-lived twin vanished too (`a_twin_that_closes_before_it_is_found_is_still_delivered`). | To allow a successor to start while its predecessor lingers, an epoch that was closing could be nobody's twin. | Only the *elder's* close matters: they are twins if it was still open when the younger was born. |
| An epoch was announced and delivered a second time (`an_epoch_that_was_only_cut_off_comes_back_as_a_twin_and_repeats_nothing`). | A superseded epoch was forgotten after a minute. If it had only been cut off, it was then found anew. | It is kept until the table needs its place. |
| Silence was told late (`a_network_that_passes_only_unicast_is_silence_within_500_ms`). | A Welcome reset the silence timer, though no multicast was getting through. | Only heartbeats end a silence. |

The first three had survived 60,000 seeds of the simulator's swarm. `scenarios/chaos.rs` was written afterwards to mix
twins, closes and crash loops with every network fault.

## What cannot be fixed

- An epoch that lives and dies wholly while a subscriber is cut off leaves no trace there.
- A twin that is cut off before the conflict is known looks exactly like a crash. It gets its open notice. If it is heard
  again we deliver the rest, with a name conflict, rather than drop a live publisher's messages for good.
- A lingering epoch that is first found after its successor has begun is not delivered. We chose "never mixed" over
  those messages.
