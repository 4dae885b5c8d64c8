# `top` shows every desk as well while a hung publisher has them all behind

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** With one of two publishers stopped, `top` said `0 behind` while the desks were losing messages.

**Cause.** A desk reported a lag only to the publisher that it was behind, which could not hear it.

**Fix.** A report has the desk's worst lag, of any publisher.

**Test.** `top_shows_a_desk_as_behind_while_one_of_its_publishers_hangs`.

**Cost.** A field of the wire means something wider. While a dead publisher has no successor, its desks all show as `BEHIND`.

**Attacked by someone else:** on real processes at 8ee4236, with one of two publishers stopped, and with one cut off from one desk. Exactly the desks that were behind showed so.
