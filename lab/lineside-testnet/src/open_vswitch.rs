//! One Open vSwitch, in user space, with IGMP snooping and no querier.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{Mutex, PoisonError};
use std::{fs, io};

use crate::{Host, Namespace, Process};

/// A switch and its hosts. A group that nobody has joined goes nowhere, and a full table drops its oldest group.
#[derive(Debug)]
pub struct OpenVswitch {
    /// The one with index N is plugged into the port `hostN`.
    pub hosts: Vec<Host>,
    /// Where its ports are.
    pub namespace: Namespace,
    /// Shell commands that find the programs and their sockets.
    environment: String,
    daemon: Mutex<Option<Process>>,
    _database: Process,
}

impl OpenVswitch {
    /// `packages` is where Debian's were unpacked, and `scratch` an empty directory. Each of `options` is a setting of
    /// the bridge, such as `other_config:mcast-snooping-table-size=10`.
    pub fn build(packages: &Path, scratch: &Path, hosts: usize, options: &[&str]) -> io::Result<Self> {
        let (root, scratch, namespace) = (packages.display(), scratch.display(), Namespace::new()?);
        let within = |paths: &[&str]| Vec::from_iter(paths.iter().map(|path| format!("{root}/{path}"))).join(":");
        let environment = format!(
            "export PATH='{}':$PATH LD_LIBRARY_PATH='{}'\n\
             export OVS_RUNDIR='{scratch}' OVS_DBDIR='{scratch}' OVS_LOGDIR='{scratch}' OVS_SYSCONFDIR='{scratch}'\n",
            within(&["usr/bin", "usr/sbin", "usr/lib/openvswitch-switch"]),
            within(&["usr/lib/x86_64-linux-gnu", "lib/x86_64-linux-gnu"]),
        );
        let schema = PathBuf::from_iter([packages, Path::new("usr/share/openvswitch/vswitch.ovsschema")]);
        fs::metadata(&schema).map_err(|error| io::Error::other(format!("{}: {error}", schema.display())))?;
        let tun = fs::File::options().read(true).write(true).open("/dev/net/tun");
        tun.map_err(|error| io::Error::other(format!("the switch needs /dev/net/tun ({error}): run as root")))?;
        namespace.shell(&format!("{environment}ovsdb-tool create $OVS_DBDIR/conf.db '{}'", schema.display()))?;
        let database = daemon(&namespace, &environment, "ovsdb-server --remote=punix:$OVS_RUNDIR/db.sock")?;

        let hosts = (0..hosts).map(|index| Host::new(index, 0, 0..hosts)).collect::<io::Result<Vec<_>>>()?;
        let mut bridge = format!(
            "ovs-vsctl --retry --timeout=60 --no-wait init\n\
             ovs-vsctl --no-wait add-br switch -- set bridge switch datapath_type=netdev mcast_snooping_enable=true \
             other_config:mcast-snooping-disable-flood-unregistered=true {}",
            options.join(" ")
        );
        for (index, host) in hosts.iter().enumerate() {
            host.plug_into(&namespace, &format!("host{index}"))?;
            host.configure()?;
            // The switch copies frames as they are, so they must leave their host finished.
            host.shell("ethtool --offload eth0 tx off")?;
            bridge += &format!(" -- add-port switch host{index}");
        }
        let switch = Self { hosts, namespace, environment, daemon: Mutex::new(None), _database: database };
        switch.shell(&bridge)?;
        switch.start()?;
        Ok(switch)
    }

    /// Runs a script beside the switch, with `ovs-appctl` and the rest at hand.
    pub fn shell(&self, script: &str) -> io::Result<String> {
        self.namespace.shell(&format!("{}{script}", self.environment))
    }

    /// Kills it. Nothing passes until it is started again, with an empty table.
    pub fn stop(&self) {
        *self.daemon.lock().unwrap_or_else(PoisonError::into_inner) = None;
    }

    /// Returns once it forwards.
    pub fn start(&self) -> io::Result<()> {
        let daemon = daemon(&self.namespace, &self.environment, "ovs-vswitchd --pidfile")?;
        *self.daemon.lock().unwrap_or_else(PoisonError::into_inner) = Some(daemon);
        // Any change of settings waits until the switch has made it.
        self.shell("ovs-vsctl --timeout=60 set bridge switch external_ids:started=$$").map(drop)
    }
}

fn daemon(namespace: &Namespace, environment: &str, command: &str) -> io::Result<Process> {
    let script = format!("{environment}exec {command} -vconsole:off -vsyslog:off");
    namespace.spawn(Command::new("sh").args(["-c", &script]).stdin(Stdio::null()))
}
