//! Two multicast routers that speak PIM: Debian's kernel and FRR, each in QEMU, since few test machines can route multicast.
//!
//! ```text
//! rack 0 ─ router 0 ──── router 1 ─ rack 1          Router 1 is the rendezvous point.
//! rack 2 ───┘
//! ```

use std::io::{self, BufRead, BufReader, Write};
use std::net::Ipv4Addr;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::{Mutex, PoisonError, mpsc};
use std::thread;
use std::time::Duration;

use crate::{Host, Namespace, Process};

/// The networks of each router, in the order of its interfaces. Rack N is network N.
const NETWORKS: [&[u8]; 2] = [&[BETWEEN, 0, 2], &[BETWEEN, 1]];
const BETWEEN: u8 = 9;

const BATCHED: &str = "rx_queue_size=1024,tx=timer,x-txtimer=500000";

/// An emulated machine on a busy host.
const PATIENCE: Duration = Duration::from_secs(180);

/// The routers and their hosts. Within a rack multicast goes everywhere.
#[derive(Debug)]
pub struct PimNetwork {
    /// In the order of the racks that were asked for.
    pub hosts: Vec<Host>,
    /// Each faces the other on `eth0`.
    pub routers: [Router; 2],
}

/// A running guest, which is killed when this is dropped.
#[derive(Debug)]
pub struct Router {
    console: Mutex<(Process, mpsc::Receiver<String>)>,
}

impl PimNetwork {
    /// That of the host with this index, of which there may be 245.
    pub fn address(rack: u8, index: usize) -> Ipv4Addr {
        Ipv4Addr::new(10, 203, rack, index as u8 + 10)
    }

    /// `image` is what `make/build-router` made, and `racks` has each host's. Returns once the routers know each other.
    pub fn build(image: &Path, racks: &[u8]) -> io::Result<Self> {
        let wiring = Namespace::new()?;
        for network in [0, 1, 2, BETWEEN] {
            wiring.batch("ip", &format!("link add network{network} up type bridge mcast_snooping 0\n"))?;
        }
        let host = |(index, &rack): (usize, &u8)| {
            let host = Host::at(Self::address(rack, index), rack.into())?;
            host.plug_into(&wiring, &format!("host{index}"))?;
            wiring.batch("ip", &format!("link set host{index} master network{rack}\n"))?;
            let address = format!("address add {}/24 dev eth0", host.address());
            host.batch("ip", &format!("link set lo up\n{address}\nlink set eth0 up\n"))?;
            host.batch("ip", &format!("route add default via 10.203.{rack}.1\n")).map(|()| host)
        };
        let hosts = racks.iter().enumerate().map(host).collect::<io::Result<_>>()?;
        let routers = [Router::boot(image, &wiring, 0)?, Router::boot(image, &wiring, 1)?];
        routers.iter().enumerate().try_for_each(|(number, router)| router.configure(number))?;
        let network = Self { hosts, routers };
        network.wait_until_neighbours().map(|()| network)
    }

    /// Returns once each router has heard the other's PIM.
    pub fn wait_until_neighbours(&self) -> io::Result<()> {
        let wait = "until vtysh -c 'show ip pim neighbor' | grep -q eth0; do sleep 0.2; done";
        self.routers.iter().try_for_each(|router| router.shell(wait).map(drop))
    }
}

impl Router {
    /// Runs one line of shell in the guest, where `vtysh` is, and returns what it printed.
    pub fn shell(&self, line: &str) -> io::Result<String> {
        let mut console = self.console.lock().unwrap_or_else(PoisonError::into_inner);
        writeln!(console.0.stdin.as_mut().expect("piped at boot"), "{line}")?;
        answer(&console.1).map_err(|error| io::Error::other(format!("`{line}` in a router: {error}")))
    }

    /// How many (S,G) entries its kernel holds.
    pub fn source_entries(&self) -> io::Result<usize> {
        let count = self.shell("awk 'NR > 1 && $2 != \"00000000\"' /proc/net/ip_mr_cache | wc -l")?;
        count.trim().parse().map_err(|_| io::Error::other(format!("a router counted `{count}` entries")))
    }

    fn boot(image: &Path, wiring: &Namespace, number: usize) -> io::Result<Self> {
        // It stands for hardware, so it should not wait for a core. Only root is granted that.
        let mut qemu = Command::new("nice");
        qemu.args(["-n", "-10", "qemu-system-x86_64"]);
        qemu.args(["-accel", "tcg", "-m", "512", "-nodefaults", "-no-reboot", "-display", "none", "-serial", "stdio"]);
        // One processor forwards while the other speaks PIM, and packets pass in batches.
        qemu.args(["-smp", "2"]);
        qemu.arg("-kernel").arg(image.join("kernel")).arg("-initrd").arg(image.join("initramfs"));
        qemu.args(["-append", "console=ttyS0 loglevel=0 panic=-1 mitigations=off ipv6.disable=1 tsc=reliable"]);
        for network in NETWORKS[number] {
            let tap = format!("router{number}-{network}");
            wiring.batch("ip", &format!("tuntap add {tap} mode tap\nlink set {tap} master network{network} up\n"))?;
            qemu.args(["-netdev", &format!("tap,id={tap},ifname={tap},script=no,downscript=no")]);
            let mac = format!("02:01:00:00:0{number}:0{network}");
            qemu.args(["-device", &format!("virtio-net-pci,netdev={tap},mac={mac},romfile=,{BATCHED}")]);
        }
        let mut process = wiring.spawn(qemu.stdin(Stdio::piped()).stdout(Stdio::piped()))?;
        let (output, (sender, lines)) = (BufReader::new(process.stdout.take().expect("piped above")), mpsc::channel());
        thread::spawn(move || output.lines().map_while(Result::ok).try_for_each(|line| sender.send(line)));
        Ok(Self { console: Mutex::new((process, lines)) })
    }

    fn configure(&self, number: usize) -> io::Result<()> {
        answer(&self.console.lock().unwrap_or_else(PoisonError::into_inner).1)?;
        self.shell("ip link set lo up; sysctl -w net.ipv4.ip_forward=1 net.core.rmem_max=16777216")?;
        let mut pim = format!("ip pim rp 10.203.{BETWEEN}.2 239.0.0.0/8\\n");
        for (place, &network) in NETWORKS[number].iter().enumerate() {
            let (host, igmp) = if network == BETWEEN { (number + 1, "") } else { (1, " ip igmp\\n") };
            self.shell(&format!(
                "ip address add 10.203.{network}.{host}/24 dev eth{place}; ip link set eth{place} up"
            ))?;
            self.shell(&format!(
                "cd /sys/class/net/eth{place}; echo 50 >napi_defer_hard_irqs; echo 1000000 >gro_flush_timeout"
            ))?;
            pim += &format!("interface eth{place}\\n ip pim\\n{igmp}");
        }
        for network in &NETWORKS[1 - number][1..] {
            self.shell(&format!("ip route add 10.203.{network}.0/24 via 10.203.{BETWEEN}.{}", 2 - number))?;
        }
        self.shell(&format!("printf '{pim}' >/etc/frr/pimd.conf; zebra --daemon; pimd --daemon")).map(drop)
    }
}

/// The guest ends each answer with its status.
fn answer(lines: &mpsc::Receiver<String>) -> io::Result<String> {
    let mut text = String::new();
    loop {
        let line = lines.recv_timeout(PATIENCE).map_err(|error| io::Error::other(format!("{error} after: {text}")))?;
        match line.trim_end().strip_prefix("status ") {
            Some("0") => return Ok(text),
            Some(_) => return Err(io::Error::other(text)),
            None => text.extend([&line, "\n"]),
        }
    }
}
