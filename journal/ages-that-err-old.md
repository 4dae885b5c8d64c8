# `TooOld` means "not shown to be young"

## The problem

A desk bounds a publisher's clock by its quickest request. If every request to a new publisher waits 200 ms in a queue, every age errs old by 200 ms, and a subscription with a `max_age` of 304 ms gave up messages that were younger than that (simulated, one world).
The documents said that such messages *could not come* in time, which was then untrue.

## Why it cannot be cured

A desk sees the same datagrams at the same times whether the delay lies on the way to the publisher or on the way back. In the second case the messages really are old. So it must err one way, and erring old is safe: no old message is ever passed off as young.
The definition now says so.

## What narrows it

| Change | Helps when | Gain (simulated, scripted) |
|---|---|---|
| An epoch inherits the tightest proof of any known epoch with the same host and boot id | A publisher restarts while requests are queued | With hellos 350 ms late and a `max_age` of 300 ms, all of its messages come, where all were named |
| A desk with a `max_age` keeps asking while its ages err by over 100 ms, with growing pauses and within its ration | The queue drains between two regular reports | Two or more further hellos in the first seconds. The gain in messages was not measured |

Only desks with a `max_age` keep asking. A long path looks like a queue, so others would add requests that can gain them little.

## What is left

The simulator gives its publishers no boot clock, and to add one would lengthen heartbeats in every simulated test. So `young_messages_are_not_named_too_old_if_every_hello_has_waited` cannot inherit a proof, and is still expected to fail.
