# A restart makes topics `Current` while the source is gone

Status: fixed, but for the case under "Cost"

**Found by:** an outside test of the core, on real processes.

**How it showed.** A bridge said `source_gone`, was restarted, and said so again before it had declared any topic. The desk was told `Current`, and nothing was `Behind` again.

**Cause.** Any heard epoch of the name released its predecessor's topics, lapsed or not. A lapse counted only for declared topics.

**Fix.** A lapsed epoch releases nothing. If it states a scope, its lapse also puts `>` behind within that. Without a scope it does not, since one lapsed publisher would then grey every desk for as long as the lapse lasted.

**Test.** `a_successor_whose_source_is_still_gone_makes_no_topic_current`, `a_publisher_whose_source_is_gone_casts_doubt_on_its_scope`.

**Cost.** A successor with no scope that lapses only after desks have met it, and before it has declared a topic, still leaves the old topics current.
