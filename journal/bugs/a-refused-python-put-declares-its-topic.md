# A refused `put` in Python declares its topic

Status: fixed

**Found by:** an outside test of the clients, on real processes.

**How it showed.** A `put` to a new topic raised, since its value was too long. Watchers then had that topic, empty and in step.

**Cause.** Python declares a topic at its first use, and did so before the use was checked.

**Fix.** One call checks the use, declares the topic and publishes, under one lock (`Publisher::try_first_use`). Retiring the topic afterwards was rejected: desks would see it come and go, and a member would end its feed's topic. A first fix only checked the arguments beforehand, so a use that found the link busy or the window full still declared its topic.

**Test.** `test_a_refused_first_use_of_a_topic_does_not_declare_it`, `test_a_first_put_that_is_refused_as_busy_does_not_declare_its_topic` and `test_a_first_put_that_finds_the_window_full_does_not_declare_its_topic`, which failed without the fix.

**Cost.** A first use counts expired messages against a full window until they are freed, about 250 ms later.
