//! Processes that have given up something which the sockets use.

use std::net::SocketAddrV4;
use std::time::{Duration, Instant};

use lineside::transport::{Datagram, Destination, Group, Multicast, Purpose, Transport};
use lineside::{Config, Subscriber};
use lineside_testnet::{Namespace, Network};
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter, SeccompRule,
};

/// For this thread, as systemd's `RestrictAddressFamilies` does for a service.
fn forbid_netlink() {
    let is_netlink = SeccompCondition::new(0, SeccompCmpArgLen::Dword, SeccompCmpOp::Eq, libc::AF_NETLINK as u64);
    let rules = [(libc::SYS_socket, vec![SeccompRule::new(vec![is_netlink.unwrap()]).unwrap()])];
    let (refusal, machine) = (SeccompAction::Errno(libc::EAFNOSUPPORT as u32), std::env::consts::ARCH.try_into());
    let filter = SeccompFilter::new(rules.into(), SeccompAction::Allow, refusal, machine.unwrap()).unwrap();
    seccompiler::apply_filter(&BpfProgram::try_from(filter).unwrap()).unwrap();
}

#[test]
fn a_sandbox_that_forbids_netlink_is_named_as_the_cause() {
    let error = Namespace::new().unwrap().run(|| {
        forbid_netlink();
        Subscriber::open(&Config { interface: Some("lo".into()), ..Config::default() }).err().unwrap().to_string()
    });
    assert!(error.contains("AF_NETLINK"), "{error}");
}

#[test]
fn a_thread_in_another_network_namespace_joins_no_group_there() {
    let config = Config { interface: Some("lo".into()), ..Config::default() };
    let mut desk = Namespace::new().unwrap().run(|| Multicast::open(&config)).unwrap();
    let error = Namespace::new().unwrap().run(|| desk.join(Group(1))).unwrap_err();
    assert!(error.to_string().contains("network namespace"), "{error}");
}

/// Its socket for peers cannot be renewed, since the kernel shares a port only among one user's sockets.
#[test]
fn answers_to_absent_hosts_crowd_out_no_others_after_a_change_of_user() {
    let network = Network::with_hosts(2).unwrap();
    let config = Config { socket_buffer_bytes: 212_992, ..Config::default() };
    let [mut publisher, mut desk] = [0, 1].map(|host| network.host(host).run(|| Multicast::open(&config)).unwrap());
    let answer = |to| Datagram { to: Destination::Peer(to), purpose: Purpose::Control, bytes: &[0; 40] };
    let absent = (1..=100).map(|host| SocketAddrV4::new([10, 201, 99, host].into(), 9));
    let answers = Vec::from_iter(absent.chain([desk.local_address()]).map(answer));
    network.host(0).run(|| {
        // This is the user that new sockets belong to, and it is the thread's own.
        nix::unistd::setfsuid(65534.into());
        for turn in 0..20 {
            answers.chunks(64).for_each(|batch| publisher.send(batch));
            assert_eq!(publisher.counters().send_failures, 0, "in turn {turn}");
            let started = Instant::now();
            while desk.receive(&mut |from, _| assert_eq!(from, publisher.local_address())).unwrap() == 0 {
                assert!(started.elapsed() < Duration::from_secs(30), "no answer came in turn {turn}");
            }
            std::thread::sleep(Duration::from_millis(50));
            publisher.receive(&mut |_, _| {}).unwrap();
        }
    });
}

#[test]
fn a_desk_joins_more_groups_than_one_socket_holds_after_a_chroot() {
    let root = tempfile::tempdir().unwrap();
    Namespace::new().unwrap().run(|| {
        let mut desk = Multicast::open(&Config { interface: Some("lo".into()), ..Config::default() }).unwrap();
        // The new root is this thread's alone.
        nix::sched::unshare(nix::sched::CloneFlags::CLONE_FS).unwrap();
        nix::unistd::chroot(root.path()).unwrap();
        (1..=50).for_each(|group| desk.join(Group(group)).unwrap());
    });
}
