# `unsubscribe` stops at the call

This replaces the part of [restarts and dropped topics](restarts-and-dropped-topics.md) that let a dropped stream run on.

## The problem

A desk that dropped a topic while it was behind went on following the stream, as far as the call. That had two faults.

- **It could bring newer messages.** The call had to be placed in the publisher's time, and a desk cannot tell in which direction a delay lies.
  With every request 800 ms late, messages from after the call were delivered. That test was expected to fail, and no rule could keep both halves of the old promise.
- **It confused the merge of a feed's members.** A member's lag left out what an ended subscription was owed, so the member seemed read up to the present.
  A renewed subscription then skipped 8,000 to 17,000 messages with no notice, and a dropped one got `NoMember` for 10,000 to 22,000 that a member held (real processes, three or four runs each).

## Options

| Option | Result |
|---|---|
| Count ended subscriptions in a member's lag | Tried as a patch. It cured three scripts, and a random run still skipped messages |
| Stop at the call, and say nothing | A silent gap: a desk that is cut off does not know what it lacks |
| **Stop at the call, with one open notice if the topic was not current** | Chosen. No time of the desk's has to be placed in the publisher's |

The notice has a cause of its own, `Unsubscribed`, because the application chose the loss. It is not counted in `loss_notices`, so no alert fires for it.

## What went, and what stayed

A topic's ends and breaks by stamp are gone from `bounds.rs`, with the set of streams that ran on. Ended subscriptions are still remembered:
a topic or an epoch that is first heard of afterwards gets the notice then.

Messages that wait for the application are withdrawn too, and the notice takes the place of the first. Each withdrawal moves part of one chunk of 1,024 events, so the cost follows the topic's own messages and not the whole queue.
Messages that a waiting notice follows stay, since to withdraw them would put that notice out of its place. So do a feed's, since its merge cannot take a number back.

## Wrong guesses

- **That a standing open notice makes a second one needless.** `Back` withdraws the first, and the dropped topic then never goes on. The random worlds of `chaos.rs` found five silent gaps in 200.
- **That a late name needs only its live subscriptions.** An application that subscribes anew and then ends the old subscription never dropped the topic. It lost the messages between the two calls, in 1 of 200 worlds of members.
  Such a topic is now taken up from the earlier call.

## Found later

Each call goes through the backlog that waits, to take its topic's messages out. So 2,000 calls over 470,000 waiting messages take 1.9 to 2.0 s, where 72cf84a4 took 0.1 s (real). One pass for all the calls since the last poll should mend that. It has not been tried.
