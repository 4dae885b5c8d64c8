# Large messages expire after a publisher's narrow link is wide again

Status: partly fixed

**Found by:** `a_backlog_of_large_messages_is_always_paid_in_time_…`. All figures are simulated.

**How it shows.** Its world lost savable messages in 8 seeds of 800. Since a witness waits for three of its own beats before it asks after a life, it does so in 27.

**Cause.** Not proved. That change takes hellos off the narrow link. The guess is that a desk sees a link become wider only if it had been swamped, and otherwise speeds up too slowly.

**Tried.** Seeds of 500 that lose:

| | |
|---|---|
| Unchanged | 16 |
| The witness does not wait, which lets overload feed itself again | 8 |
| Heavy loss counts as swamped (`subscriber/catch_up/delay.rs`) | 14 |
| A queue under 4 ms counts as gone | 14 |
| Both of those | 10 |

The last was taken. It changes how every narrow link is judged. All the simulated tests pass with it, this one unchanged, but their other draws were not compared.
