//! `request` and `serve`, on each kind of bus.

use std::io::Write;

use lineside_testnet::{Direction, Link, Network};

use crate::shell::{finish, parse_lines, run, start};

const LONG: &str = "--timeout 60s";

#[test]
fn each_answer_has_its_exit_code() {
    let network = Network::with_hosts(2).unwrap();
    let [feed, desk] = [0, 1].map(|it| network.host(it));
    let (code, out) = run(desk, "request route.north R17 --timeout 50ms --json");
    assert_eq!((code, out.trim()), (4, r#"{"answer":"not_delivered","reason":"no_server"}"#));

    let server = start(feed, "serve route.* --name box --reply set --count 2");
    assert_eq!(run(desk, &format!("request route.north R17 {LONG}")), (0, "set".to_owned()));
    let reply = &parse_lines(&run(desk, &format!("request route.south R\x1b19 {LONG} --json")).1)[0];
    assert_eq!([&reply["answer"], &reply["publisher"], &reply["value"]], ["reply", "box", "set"]);
    assert_eq!(finish(server), (0, "route.north R17\nroute.south R\\x1b19\n".to_owned()));

    let _failing = start(feed, "serve route.* -- false");
    let _endless = start(feed, "serve plan -- yes");
    for topic in ["route.north", "plan"] {
        assert_eq!(run(desk, &format!("request {topic} R17 {LONG}")), (3, String::new()));
    }
    assert_eq!(run(desk, "request route.* R17").0, 1);
}

#[test]
fn the_longest_request_and_reply_cross_a_lossy_link_and_a_longer_one_is_refused() {
    let network = Network::with_hosts(2).unwrap();
    network.set_loss_everywhere(0.1).unwrap();
    let _server = start(network.host(0), "serve echo -- cat");
    let text = String::from_iter((0..8192).map(|n| format!("{n:7} ")));
    for (input, expected) in [(text.clone(), (0, text.clone())), (text + "!", (1, String::new()))] {
        let mut caller = start(network.host(1), &format!("request echo {LONG}"));
        caller.stdin.take().unwrap().write_all(input.as_bytes()).unwrap();
        assert!(finish(caller) == expected);
    }
}

#[test]
fn it_works_under_a_key_with_peers_and_with_either_lan_dead() {
    let (network, directory) = (Network::with_hosts(2).unwrap(), tempfile::tempdir().unwrap());
    let (spare, [feed, desk]) = (network.second_lan().unwrap(), [0, 1].map(|it| network.host(it)));
    let key = directory.path().join("key");
    run(feed, &format!("keygen {}", key.display()));
    for keyed in [String::new(), format!("--set key_file={}", key.display())] {
        let both = format!("--interface eth0,eth1 {keyed}");
        let _server = start(feed, &format!("serve route.* --reply set {both}"));
        let ask =
            |flags: &str| assert_eq!(run(desk, &format!("request route.north R17 {LONG} {flags}")).0, 0, "{flags}");
        let peers = format!("--peers {},{}", feed.address(), spare.host(0).address());
        for lan in [&network, &spare] {
            lan.cut(Link::Host(0)).unwrap();
            ask(&both);
            ask(&format!("{both} {peers}"));
            lan.heal(Link::Host(0)).unwrap();
        }
        for lan in [&network, &spare] {
            lan.drop_matching(Link::Host(1), Direction::Down, "ip daddr 224.0.0.0/4").unwrap();
        }
        ask(&format!("--interface eth0 --peers {} {keyed}", feed.address()));
        if !keyed.is_empty() {
            assert_eq!(run(desk, &format!("request route.north R17 --interface eth0 --timeout 500ms {peers}")).0, 4);
        }
        [&network, &spare].iter().for_each(|lan| lan.heal(Link::Host(1)).unwrap());
    }
}

#[test]
fn a_rival_server_makes_a_topic_ambiguous_unless_the_list_shuts_it_out() {
    let (network, directory) = (Network::with_hosts(3).unwrap(), tempfile::tempdir().unwrap());
    let list = directory.path().join("publishers.toml");
    std::fs::write(&list, r#"rules = [{ pattern = ">", names = ["box"] }]"#).unwrap();
    let _real = start(network.host(0), "serve route.* --name box --reply set");
    let _stray = start(network.host(1), "serve > --name trainee --reply pretend");
    let ask = |arguments: &str| run(network.host(2), &format!("request {arguments} --json")).1;
    crate::shell::eventually("both are heard", || ask("route.north R17").contains("ambiguous").then_some(()));
    let listed = format!("--set publishers_file={}", list.display());
    assert!(ask(&format!("route.north R17 {LONG} {listed}")).contains(r#""value":"set""#));
    crate::shell::eventually("it is refused", || ask(&format!("alarm x {listed}")).contains("forbidden").then_some(()));
}

#[test]
fn a_server_on_two_lans_is_judged_by_the_address_that_is_heard() {
    let (network, directory) = (Network::with_hosts(2).unwrap(), tempfile::tempdir().unwrap());
    let (spare, list) = (network.second_lan().unwrap(), directory.path().join("publishers.toml"));
    network.cut(Link::Host(0)).unwrap();
    let _server = start(network.host(0), "serve route.* --reply set --interface eth0,eth1");
    for (lan, outcome) in [(&spare, r#""value":"set""#), (&network, "forbidden")] {
        let rule = format!(r#"rules = [{{ pattern = ">", addresses = ["{}"] }}]"#, lan.host(0).address());
        std::fs::write(&list, rule).unwrap();
        let ask =
            format!("request route.north R17 --json --interface eth0,eth1 --set publishers_file={}", list.display());
        let answer = crate::shell::eventually("it is heard", || {
            Some(run(network.host(1), &ask).1).filter(|it| it.contains("set") || it.contains("forbidden"))
        });
        assert!(answer.contains(outcome), "{answer}");
    }
}

#[test]
fn serve_refuses_a_command_that_does_not_exist_and_does_not_wait_for_a_job_that_one_leaves() {
    let (network, directory) = (Network::with_hosts(2).unwrap(), tempfile::tempdir().unwrap());
    let [feed, desk] = [0, 1].map(|it| network.host(it));
    assert_eq!(run(feed, "serve route.north --count 0 -- ./no-such-command").0, 1);
    // The job prints long after its reply, unless the server has gone.
    let job = "until [ -e $0.go ]; do kill -0 $PPID || exit; sleep 0.05; done; echo moving && touch $0.done";
    let script = directory.path().join("set-route");
    std::fs::write(&script, format!("({job}) &\nprintf s\n(sleep 0.05; printf et) &")).unwrap();
    let _server = start(feed, &format!("serve route.north -- sh {}", script.display()));
    for _ in 0..2 {
        let (code, answer) = run(desk, &format!("request route.north R17 {LONG}"));
        assert_eq!((code, answer.trim()), (0, "set"));
    }
    std::fs::write(directory.path().join("set-route.go"), "").unwrap();
    crate::shell::eventually("a job has printed", || directory.path().join("set-route.done").exists().then_some(()));
}
