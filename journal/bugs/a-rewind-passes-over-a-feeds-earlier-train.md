# A rewind passes over the earlier train of a feed's name

Status: fixed

**Found by:** an outside test of the clients (`outside/finds/clients/a-rewind-passes-over-a-feeds-earlier-train.py`)

**How it showed.** A desk had a name's second train, and rewound over both. It was told nothing of the first.

**Cause.** All that a member's stream had passed was put down to its latest topic, whose life had skipped nothing.

**Fix.** `Stream::go_back` splits the range at the ends of a member's topics, and gives each its part.

**Cost.** The notice is open if none of that train's numbers is known.

**Test.** `a_rewind_tells_of_the_earlier_train_of_a_name`.
