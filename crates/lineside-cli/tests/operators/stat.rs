//! `lineside stat`

use lineside_testnet::{Direction, Link, Namespace, Network, Process, mortal};

use crate::shell::{LINESIDE, counter, eventually, feed, follow, listening, reading, run, start};

#[test]
fn a_stopped_process_can_be_read_and_is_called_stalled() {
    let host = Namespace::new().unwrap();
    let mut publisher = start(&host, "pub signal.17 --name stopped-feed --interface lo");
    feed(&mut publisher, "clear\ncaution\ndanger\n");
    eventually("all three count", || (counter(&publisher, "messages_published") == 3).then_some(()));
    publisher.pause().unwrap();
    eventually("it is stale", || (reading(&publisher)?["age_s"].as_f64()? > 2.5).then_some(()));

    let (_, table) = run(&host, "stat");
    let row = table.lines().find(|line| line.contains(&format!(" {} ", publisher.id()))).unwrap();
    assert!(row.starts_with("stopped-feed") && row.contains("STALLED"), "{table}");
    let (_, metrics) = run(&host, &format!("stat --prometheus {}", publisher.id()));
    let sample = metrics.lines().find(|line| line.starts_with("lineside_publisher_messages_published_total{")).unwrap();
    assert!(sample.contains(r#"name="stopped-feed""#) && sample.ends_with(" 3"), "{sample}");
    assert!(sample.contains(",uid=\""), "{sample}");

    publisher.crash().unwrap();
    assert_eq!(run(&host, &format!("stat {}", publisher.id())).0, 1);
}

/// Any user can give a file a page's name, or swap a page for it between a look and an opening. To open this one is to wait for ever.
#[test]
fn a_file_that_poses_as_a_page_is_not_opened() {
    let script = format!(
        "mount -t tmpfs none /mnt; name='/mnt/memfd:lineside-counters-1 (deleted)'; mkfifo \"$name\"
         exec 4<>\"$name\" 3<\"$name\" 4>&-; umount -l /mnt; readlink /proc/$$/fd/3; timeout 30 {LINESIDE} stat $$ || echo $?"
    );
    let output = mortal("unshare").args(["--mount", "sh", "-ec", &script]).output().unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stdout), "/memfd:lineside-counters-1 (deleted)\n1\n");
}

/// A desk that starts far behind leaves the lanes to pull. Meanwhile it can neither miss their packets nor overflow.
fn wait_until_live(desk: &Process) {
    eventually("the desk has stopped fetching", || {
        let [fetches, messages] = ["fetches_sent", "messages_delivered"].map(|name| counter(desk, name));
        eventually("more arrive", || (counter(desk, "messages_delivered") > messages + 300).then_some(()));
        (counter(desk, "fetches_sent") == fetches).then_some(())
    });
}

#[test]
fn overflow_is_told_from_network_loss_and_from_a_neighbours_traffic() {
    let network = Network::with_hosts(3).unwrap();
    let message = "x".repeat(1200);
    let _busy = start(network.host(0), &format!("pub busy {message} --name busy --rate 1000 --count 120000"));
    let _quiet = start(network.host(0), "pub quiet tick --name quiet --rate 10 --count 1200");
    let mut stalling = listening(network.host(1), "busy --set socket_buffer_bytes=200KiB");
    let (lossy, bystander) = (listening(network.host(2), "busy"), listening(network.host(2), "quiet"));
    [&stalling, &lossy].into_iter().for_each(wait_until_live);

    network.set_loss(Link::Host(2), Direction::Down, 0.05).unwrap();
    stalling.pause().unwrap();
    let before = counter(&lossy, "messages_delivered");
    eventually("a thousand go by", || (counter(&lossy, "messages_delivered") > before + 1000).then_some(()));
    stalling.resume().unwrap();

    eventually("the overflow shows", || (counter(&stalling, "socket_overflow_drops") > 100).then_some(()));
    assert!(counter(&lossy, "packets_missed") > 0);
    assert_eq!(counter(&lossy, "socket_overflow_drops"), 0);
    assert!(counter(&bystander, "socket_kernel_drops") > 100, "the filter's drops are in the kernel's count");
    assert_eq!(counter(&bystander, "socket_overflow_drops"), 0);
}

/// `make test-alerts` checks what the rules do. It cannot know whether they name real metrics.
#[test]
fn the_example_alerts_use_metrics_that_exist_and_each_is_explained() {
    let rules = include_str!("../../../../contrib/prometheus/alerts.yml");
    let host = Namespace::new().unwrap();
    let processes = ["pub", "sub"].map(|verb| start(&host, &format!("{verb} signal.17 --interface lo")));
    let metrics = eventually("both are up", || {
        let (code, out) = run(&host, &format!("stat --prometheus {} {}", processes[0].id(), processes[1].id()));
        (code == 0).then_some(out)
    });
    let words = rules.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    let named = words.filter(|word| word.starts_with("lineside_") && !word.ends_with('_'));
    let by_pattern = rules.split("_dropped_(").nth(1).unwrap().split(')').next().unwrap().split('|');
    for name in named.map(str::to_owned).chain(by_pattern.map(|reason| format!("_dropped_{reason}_total"))) {
        assert!(metrics.contains(&format!("{name}{{")), "there is no metric {name}");
    }
    for alert in rules.lines().filter_map(|line| line.trim().strip_prefix("- alert: ")) {
        assert!(include_str!("../../../../docs/operations.md").contains(&format!("| `{alert}` |")), "{alert}");
    }
}

/// Most of what such a desk receives is heartbeats, whose loss nothing counts.
#[test]
fn the_alarm_for_network_loss_measures_a_light_feed_truly() {
    let rules = include_str!("../../../../contrib/prometheus/alerts.yml");
    let rule = rules.split("alert: DeskNetworkLoss").nth(1).unwrap();
    let divisor = rule.split_once('/').unwrap().1.split_once('>').unwrap().0;
    let names = divisor.split("lineside_subscriber_").skip(1).map(|it| it.split_once("_total").unwrap().0);
    let names = Vec::from_iter(names);

    let network = Network::with_hosts(2).unwrap();
    let _feed = start(network.host(0), &format!("pub light {} --rate 10 --count 1200", "x".repeat(700)));
    let desk = listening(network.host(1), "light");
    network.drop_matching(Link::Host(1), Direction::Down, "udp length > 600 numgen inc mod 3 == 0").unwrap();
    let look = || (counter(&desk, "packets_missed"), names.iter().map(|name| counter(&desk, name)).sum::<u64>());
    let before = look();
    eventually("it makes a third at least a fifth", || {
        let (missed, all) = look();
        (missed >= before.0 + 10 && (missed - before.0) * 5 > all - before.1).then_some(())
    });
}

#[track_caller]
fn await_state(host: &Namespace, process: &Process, state: &str) {
    let says = || run(host, &format!("stat {}", process.id())).1.lines().next().is_some_and(|it| it.contains(state));
    eventually(state, || says().then_some(()));
}

#[test]
fn stat_shows_twins_and_the_watch_that_they_keep_incomplete_until_one_ends() {
    let host = Namespace::new().unwrap();
    let [first, mut second] = [(); 2].map(|()| start(&host, "put a k=v --name box --interface lo"));
    let desk = start(&host, "watch a --interface lo");
    await_state(&host, &first, "TWIN");
    await_state(&host, &desk, "INCOMPLETE");
    second.terminate().unwrap();
    await_state(&host, &first, "running");
}

#[test]
fn stat_shows_a_member_that_has_lost_its_source() {
    let host = Namespace::new().unwrap();
    // A sign of life outlasts the test, so each change of state is the work of one line.
    let mut member = start(&host, "put a --follow --name box --member a --run 1 --alive-within 1h --interface lo");
    for (line, state) in [("-\n", "STALE"), ("\n", "running")].repeat(2) {
        feed(&mut member, line);
        await_state(&host, &member, state);
    }
}

#[test]
fn stat_shows_a_member_whose_sign_of_life_has_run_out() {
    let host = Namespace::new().unwrap();
    let mut member = start(&host, "put a --follow --name box --member a --run 1 --alive-within 500ms --interface lo");
    feed(&mut member, "\n1 k=v\n");
    eventually("it has read both lines", || (counter(&member, "messages_published") > 0).then_some(()));
    await_state(&host, &member, "STALE");
}

/// Nobody reads its output.
#[test]
fn stat_shows_a_live_map_whose_application_hangs() {
    let host = Namespace::new().unwrap();
    let (mut publisher, desk) =
        (start(&host, "put a --follow --interface lo"), start(&host, "watch a --latest --interface lo"));
    let mut values = (0..).map(|n| format!("k={n:020000}\n"));
    eventually("changes have waited", || {
        feed(&mut publisher, values.next()?);
        (counter(&desk, "unread_ms") >= 3000).then_some(())
    });
    await_state(&host, &desk, "STALLED");
}

#[test]
fn watch_gives_3_after_its_publisher_crashed_and_0_after_a_spare_member_did() {
    for (role, expected) in [("", 3), ("--member a --run 1 --alive-within 60s", 0)] {
        let host = Namespace::new().unwrap();
        let put = |role| start(&host, &format!("put a k=v --name box --interface lo {role}"));
        let (mut publisher, spare) = (put(role), (expected == 0).then(|| put("--member b --run 1 --alive-within 60s")));
        let mut desk = start(&host, "watch a --json --timeout 60s --interface lo");
        let copies = 1 + u64::from(spare.is_some());
        eventually("it has the state", || {
            (counter(&desk, "messages_delivered") >= copies
                && counter(&desk, "publishers") == copies
                && counter(&desk, "incomplete_watches") == 0)
                .then_some(())
        });
        publisher.crash().unwrap();
        let mut lines = follow(&mut desk);
        let mut await_spare = |event| spare.iter().for_each(|_| assert!(lines.any(|it| it["event"] == event)));
        await_spare("member_lost");
        let _successor = put(role);
        await_spare("member_back");
        eventually("it knows of the crash", || (spare.is_some() || counter(&desk, "loss_notices") > 0).then_some(()));
        desk.terminate().unwrap();
        assert_eq!(desk.wait().unwrap().code(), Some(expected));
    }
}
