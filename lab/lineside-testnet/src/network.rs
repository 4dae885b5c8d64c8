//! Builds the bridges and plugs the hosts in.

use std::collections::BTreeSet;
use std::fmt::Write;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use nix::mount::{MsFlags, mount};
use nix::sched::{CloneFlags, CpuSet, sched_getaffinity, unshare};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::unistd::Pid;

use crate::host::mac_of;
use crate::{Host, Namespace};

/// What to build.
#[derive(Clone, Debug)]
pub struct Plan {
    /// The hosts, in the order of their indices.
    pub hosts: Vec<HostPlan>,
    /// The largest IP packet on every link.
    pub mtu: u32,
}

impl Default for Plan {
    fn default() -> Self {
        Self { hosts: Vec::new(), mtu: 1500 }
    }
}

/// Where a host goes.
#[derive(Clone, Copy, Debug, Default)]
pub struct HostPlan {
    /// Its switch, which has room for 1,022 hosts.
    pub rack: usize,
    /// Leaves talk only to hosts that are not leaves. Their ports are isolated from each other, as in a private VLAN.
    pub leaf: bool,
}

/// A cable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Link {
    /// Between the host with this index and its rack.
    Host(usize),
    /// Between this rack and the core.
    Rack(usize),
}

/// One way along a [`Link`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Direction {
    /// Towards the hosts.
    Down,
    /// Towards the core.
    Up,
}

impl Link {
    /// The bridge port at the link's upper end.
    pub(crate) fn port(self) -> String {
        match self {
            Link::Host(index) => format!("host{index}"),
            Link::Rack(rack) => format!("to-rack{rack}"),
        }
    }
}

/// A private network. Dropping it takes the bridges away.
#[derive(Debug)]
pub struct Network {
    pub(crate) switches: Namespace,
    pub(crate) hosts: Vec<Host>,
    pub(crate) racks: BTreeSet<usize>,
    mtu: u32,
}

/// Bridges flood for one query response interval after they first hear of a querier, so that interval starts short.
const BRIDGE: &str = "type bridge mcast_snooping 1 mcast_igmp_version 3 mcast_hash_max 16384 \
                      mcast_query_response_interval 10 mcast_last_member_interval 20";
const FLOODING_ENDS: Duration = Duration::from_millis(200);

/// A switch passes membership reports only towards the querier (RFC 4541, section 2.1.1). A Linux bridge floods those of
/// IGMPv3, and a thousand hosts that each join hundreds of groups then bury one another.
const REPORTS_GO_UP_ONLY: &str = r#"table bridge switching {
    chain forward { type filter hook forward priority 0; ip daddr 224.0.0.22 oifname != "from-rack*" drop; }
}"#;

const NO_GROUP_QUERIES: &str = r#"table bridge switching {
    chain output { type filter hook output priority 0; ip protocol igmp ip daddr != 224.0.0.0/24 drop; }
}"#;

impl Network {
    /// `count` hosts in rack 0.
    pub fn with_hosts(count: usize) -> io::Result<Self> {
        Self::build(&Plan { hosts: vec![HostPlan::default(); count], ..Plan::default() })
    }

    /// Returns once the bridges copy multicast only to members.
    pub fn build(plan: &Plan) -> io::Result<Self> {
        let (_, most_descriptors) = getrlimit(Resource::RLIMIT_NOFILE)?;
        setrlimit(Resource::RLIMIT_NOFILE, most_descriptors, most_descriptors)?;

        let hosts = plan.hosts.iter().enumerate().map(|(index, host)| {
            Host::new(index, host.rack, (0..plan.hosts.len()).filter(|&other| !(host.leaf && plan.hosts[other].leaf)))
        });
        let network = Self::joining(hosts.collect::<io::Result<_>>()?, plan.mtu)?;
        network.isolate_leaves(plan).map(|()| network)
    }

    /// A bridge would otherwise copy each membership report for every port, only for `REPORTS_GO_UP_ONLY` to drop the copies.
    fn isolate_leaves(&self, plan: &Plan) -> io::Result<()> {
        let hosts = plan.hosts.iter().enumerate().filter(|(_, host)| host.leaf).map(|(index, _)| Link::Host(index));
        let has_only_leaves = |&rack: &usize| plan.hosts.iter().all(|host| host.rack != rack || host.leaf);
        let links = hosts.chain(self.racks.iter().copied().filter(has_only_leaves).map(Link::Rack));
        let lines = links.map(|link| format!("link set {} type bridge_slave isolated on\n", link.port()));
        self.switches.batch("ip", &String::from_iter(lines))
    }

    /// Has the core track each host's groups (RFC 6636, section 3), as the racks do, so that a leave draws no queries.
    pub fn track_members_in_core(&self) -> io::Result<()> {
        let ports = self.racks.iter().map(|&it| format!("link set {} type bridge_slave fastleave on\n", Link::Rack(it).port()));
        self.switches.batch("ip", &String::from_iter(ports))?;
        // The bridge asks all the same. So its question is dropped, and it waits longer for an answer than memberships last.
        self.switches.batch("ip", "link set core type bridge mcast_last_member_interval 30000 mcast_last_member_count 1\n")?;
        self.switches.tool("nft", &["-f", "-"], NO_GROUP_QUERIES).map(drop)
    }

    /// Another network of the same shape, which shares only the hosts. Each is on it by `eth1`, in 10.202.0.0/16.
    pub fn second_lan(&self) -> io::Result<Self> {
        Self::joining(self.hosts.iter().map(Host::on_second_lan).collect(), self.mtu)
    }

    fn joining(hosts: Vec<Host>, mtu: u32) -> io::Result<Self> {
        let racks = hosts.iter().map(|host| host.rack).collect();
        let network = Self { switches: Namespace::empty()?, hosts, racks, mtu };
        network.switches.batch("ip", &network.wiring())?;
        network.switches.tool("nft", &["-f", "-"], REPORTS_GO_UP_ONLY)?;
        network.configure_hosts()?;
        network.start_querier()?;
        Ok(network)
    }

    /// The host with this index in the plan.
    pub fn host(&self, index: usize) -> &Host {
        &self.hosts[index]
    }

    /// Takes a host's interface away altogether, as when its card is removed, or gives it a new one at the same address.
    pub fn set_card_present(&self, host: usize, is_present: bool) -> io::Result<()> {
        if !is_present {
            return self.switches.batch("ip", &format!("link delete host{host}\n"));
        }
        self.switches.batch("ip", &self.cable(host))?;
        self.hosts[host].configure()
    }

    /// Lets the packets of segmentation offload cross every link uncut, as they do between containers. A fault then takes
    /// or spares each of them whole.
    pub fn turn_offloads_on(&self) -> io::Result<()> {
        let uncut = |device: &str| format!("link set {device} gso_max_segs 65535\n");
        let trunks = self.racks.iter().flat_map(|rack| [format!("to-rack{rack}"), format!("from-rack{rack}")]);
        let ports = (0..self.hosts.len()).map(|index| Link::Host(index).port()).chain(trunks);
        self.switches.batch("ip", &String::from_iter(ports.map(|it| uncut(&it))))?;
        self.hosts.iter().try_for_each(|host| host.batch("ip", &uncut(host.device)))
    }

    /// Where the bridges are, for changing them by hand. The one called `core` is the IGMP querier.
    pub fn switches(&self) -> &Namespace {
        &self.switches
    }

    /// Asks every host for its groups, as a switch does once a port has begun to forward (RFC 4541, section 2.1.1).
    /// A Linux bridge does not, and on a busy machine it may open a port only after its host's last report.
    pub fn query_members(&self) -> io::Result<()> {
        self.switches.batch("ip", "link set core type bridge mcast_querier 0 mcast_query_response_interval 10\n")?;
        self.start_querier()
    }

    /// Gives each rack's copying to a CPU of its own, as if the switch were hardware. Otherwise the sender pays for
    /// every copy and every wake-up, one after another. Only real root may do this.
    ///
    /// Where there are CPUs to spare, a rack gets up to four, which share its flows as a network card's queues would.
    pub fn spread_racks_over_cpus(&self) -> io::Result<()> {
        let allowed = sched_getaffinity(Pid::from_raw(0))?;
        let cpus: Vec<usize> = (0..CpuSet::count()).filter(|&cpu| allowed.is_set(cpu) == Ok(true)).collect();
        self.switches.run(|| {
            // /sys shows the devices of whoever mounted it, so this thread mounts one that only it can see.
            unshare(CloneFlags::CLONE_NEWNS)?;
            mount(None::<&str>, "/", None::<&str>, MsFlags::MS_REC | MsFlags::MS_PRIVATE, None::<&str>)?;
            mount(Some("sysfs"), "/sys", Some("sysfs"), MsFlags::empty(), None::<&str>)?;
            let share = (cpus.len() / self.racks.len().max(1) / 2).clamp(1, 4);
            let mut turns = cpus.iter().rev().cycle();
            self.racks.iter().try_for_each(|rack| {
                let mut words = vec![0u32; cpus.last().map_or(1, |cpu| cpu / 32 + 1)];
                turns.by_ref().take(share).for_each(|cpu| words[cpu / 32] |= 1 << (cpu % 32));
                let mask: Vec<_> = words.iter().rev().map(|word| format!("{word:x}")).collect();
                fs::write(format!("/sys/class/net/from-rack{rack}/queues/rx-0/rps_cpus"), mask.join(","))
            })
        })
    }

    fn wiring(&self) -> String {
        let wire = self.wire();
        let mut lines = format!("link add core up {BRIDGE} mcast_query_use_ifaddr 1\n");
        lines += "address add 10.201.255.254/16 dev core\n";
        for rack in &self.racks {
            let _ = write!(
                lines,
                "link add rack{rack} up {BRIDGE}\n\
                 link add to-rack{rack} {wire} type veth peer name from-rack{rack} {wire}\n\
                 link set to-rack{rack} master core up\n\
                 link set from-rack{rack} master rack{rack} up\n\
                 link set from-rack{rack} type bridge_slave mcast_router 2\n"
            );
        }
        lines + &String::from_iter((0..self.hosts.len()).map(|index| self.cable(index)))
    }

    /// One segment at most: a burst is cut into wire-sized packets before it leaves its host, and so before any loss.
    fn wire(&self) -> String {
        format!("mtu {} gso_max_segs 1 numrxqueues 1 numtxqueues 1", self.mtu)
    }

    fn cable(&self, index: usize) -> String {
        let host @ Host { rack, device, .. } = &self.hosts[index];
        let (wire, mac, namespace) = (self.wire(), mac_of(host.address()), host.path());
        format!(
            "link add host{index} {wire} type veth peer name {device} address {mac} {wire} netns {namespace}\n\
             link set host{index} master rack{rack} up\n\
             link set host{index} type bridge_slave fastleave on\n"
        )
    }

    fn configure_hosts(&self) -> io::Result<()> {
        const THREADS: usize = 8;
        thread::scope(|scope| {
            let shares = self.hosts.chunks(self.hosts.len().div_ceil(THREADS).max(1));
            let threads: Vec<_> =
                shares.map(|share| scope.spawn(|| share.iter().try_for_each(Host::configure))).collect();
            threads.into_iter().try_for_each(|thread| thread.join().expect("configuring does not panic"))
        })
    }

    pub(crate) fn wait_until_forwarding(&self) -> io::Result<()> {
        let ports = self.hosts.len() + 2 * self.racks.len();
        let give_up = Instant::now() + Duration::from_secs(60);
        while self.switches.tool("bridge", &["link"], "")?.matches("state forwarding").count() < ports {
            if Instant::now() > give_up {
                return Err(io::Error::new(io::ErrorKind::TimedOut, "the bridge ports did not come up"));
            }
            thread::sleep(Duration::from_millis(20));
        }
        Ok(())
    }

    /// The first query must find every port forwarding, for the next one is half a minute away.
    fn start_querier(&self) -> io::Result<()> {
        self.wait_until_forwarding()?;
        self.switches.batch("ip", "link set core type bridge mcast_querier 1\n")?;
        thread::sleep(FLOODING_ENDS);
        // Later queries give hosts the usual ten seconds, so that their answers do not all come at once.
        self.switches.batch("ip", "link set core type bridge mcast_query_response_interval 1000\n")
    }
}
