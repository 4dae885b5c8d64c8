# A feed of members with over 2,700 names gets `Current` late

Status: fixed

**Found by:** a review. It was then shown on the fake clock.

**How it showed.** With 8,000 names, every topic was still behind 26 ms after the heartbeat that showed it to be current.

**Cause.** The merge goes through every name, so with many its reviews are up to 100 ms apart. Only a review could end a lag.

**Fix.** A survey brings the review forward if a name that is behind has a member that is fresh now, and either was not before or has brought its next number.

**Not chosen.** A review at every survey while any name is behind. A desk that is behind for want of CPU would spend still more.

**Test.** `a_feed_of_very_many_names_is_current_within_25_ms_…`.

**Cost.** With over 1,000 names, a survey looks at the streams of those that are behind, and reviews can be 25 ms apart while names catch up. It was not measured on real processes.
