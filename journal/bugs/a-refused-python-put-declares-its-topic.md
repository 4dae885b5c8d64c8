# A refused `put` in Python declares its topic

Status: fixed

**Found by:** an outside test of the clients, on real processes.

**How it showed.** A `put` to a new topic raised, since its value was too long. Watchers then had that topic, empty and in step.

**Cause.** Python declares a topic at its first use, and did so before the use was checked.

**Fix.** The key, size, number and room in the state are checked first (`Publisher::check_first_use`). Retiring the topic afterwards was rejected: desks would see it come and go, and a member would end its feed's topic. A first use that finds the link busy or the window full still declares the topic, for the program's next try.

**Test.** `test_a_refused_first_use_of_a_topic_does_not_declare_it`, which failed without the fix.

**Cost.** One more lock for each new topic.
