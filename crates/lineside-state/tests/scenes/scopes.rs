//! A publisher's scope keeps its crash from greying the watches of other topics.

use lineside_state::Pace;

use crate::bus::Bus;

#[test]
fn a_crash_greys_only_the_watches_that_overlap_its_scope() {
    for keeps_state in [true, false] {
        let mut bus = Bus::with_defaults(1);
        let signals = bus.start_feed("signals");
        bus.put(signals, "signal.north", "N17", "danger");
        bus.complete(signals);
        bus.settings.scope = vec!["timetable.>".to_owned()];
        let timetable = bus.start_feed("timetable");
        bus.nodes[timetable].host = 7;
        if keeps_state {
            bus.put(timetable, "timetable.today", "1A01", "10:00");
            bus.complete(timetable);
        }
        let desk = bus.start_desk(Pace::Every);
        // The second selects none of the topics that it has so far.
        let patterns = ["signal.>", "timetable.*.south"];
        let watches =
            Vec::from_iter(patterns[..1 + usize::from(keeps_state)].iter().map(|it| bus.watch(desk, it, &[])));
        bus.run(2000);
        assert!(watches.iter().all(|&it| bus.status(desk, it).is_fresh));
        bus.kill(timetable);
        for millis in 0..3000 {
            bus.run(1);
            let status = bus.status(desk, watches[0]);
            assert!(status.is_complete && status.is_fresh, "after {millis} ms: {status:?}");
        }
        assert!(watches[1..].iter().all(|&it| !bus.status(desk, it).is_fresh));
    }
}
