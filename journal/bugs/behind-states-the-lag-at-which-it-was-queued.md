# `Behind` states a lag of a quarter second after a long stall

Status: fixed

**Found by:** an outside test of the operator's tools.

**How it showed.** An application was busy for 8 s. It was handed `Behind` with a lag of 0.25 s, and next a message of 8.5 s.

**Cause.** The lag was fixed when the subscriber's own thread queued the notice.

**Fix.** The time for which the notice has waited is added as it is handed over. The application has taken nothing meanwhile, since the notice overtakes every message.

**Test.** `behind_states_the_lag_when_the_application_takes_it`.

**Cost.** None.
