# A desk without multicast loses messages in a cut well short of the window

Status: fixed

**How it showed.** After a cut of 8 s, a desk on copies took up to 4 s to ask again, and 185 messages expired. So it was if multicast did not come back with the link. One lost hello cost another second.

**Cause.** Knocks slowed to one in 4 s, and the quicker ones at former addresses stopped while any other publisher was heard by multicast. After an answer the next knock waited a second, and only a knock brought another hello.

**Fix.** A publisher whose multicast was missing is knocked at four times a second until it answers. For any other, a wait takes at most a quarter of what is left of the window. After an answer the next knock follows in 100 ms, unless the answer was `OverBudget`.

**Test.** In `scenarios/unicast.rs`: `a_desk_on_copies_loses_nothing_in_a_cut_well_short_of_the_window`, `a_desk_on_copies_is_back_at_once_after_a_cut_of_any_length`, `a_cut_short_of_the_window_loses_nothing_though_multicast_does_not_come_back_with_it` and `a_lost_hello_does_not_keep_a_desk_from_its_copies_after_a_cut`.

**Cost.** A dead publisher draws about a dozen more knocks from each desk. One that died while a desk was on its copies draws four a second from that desk, until it is replaced or forgotten.
