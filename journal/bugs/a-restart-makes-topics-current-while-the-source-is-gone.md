# A restart makes topics `Current` while the source is gone

Status: fixed

**Found by:** an outside test of the core, on real processes.

**How it showed.** A bridge said `source_gone`, was restarted, and said so again before it had declared any topic. The desk was told `Current`, and nothing was `Behind` again.

**Cause.** Any heard epoch of the name released its predecessor's topics, lapsed or not. A lapse counted only for declared topics.

**Fix.** A lapsed epoch releases nothing. If it states a scope, its lapse also puts `>` behind within that. Without a scope it does not, since one lapsed publisher would then grey every desk for as long as the lapse lasted.
But a successor that has no wanted topic yet does so at the desks that wanted its predecessor's.

**Test.** `a_successor_whose_source_is_still_gone_makes_no_topic_current`, `a_publisher_whose_source_is_gone_casts_doubt_on_its_scope`, `a_successor_whose_source_goes_before_it_has_a_topic_casts_doubt_where_its_predecessor_was_wanted`.

**Cost.** If the successor lapses only after desks have met it, the doubt is told for `>`, and not for each of the old topics.
