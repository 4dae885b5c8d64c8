//! Private multicast networks for tests: a namespace for each host, on IGMP-snooping bridges.
//!
//! ```text
//!                 core (querier)
//!                /              \            Link::Rack
//!            rack 0            rack 1
//!            /    \            /    \        Link::Host
//!        host 0  host 1    host 2  host 3
//! ```
//!
//! The bridges have a namespace of their own, so the machine's network is never touched. No namespace has a name: each
//! lives only as long as a descriptor or a process holds it, so nothing is left behind, even after SIGKILL.
//!
//! [`Network::second_lan`] joins the same hosts by another such tree.
//!
//! It needs `ip`, `bridge`, `tc` and `nft`, and root or a user namespace (see [`become_root_in_user_namespace`]).
//!
//! ```no_run
//! use lineside_testnet::{Direction, Link, Network};
//!
//! let network = Network::with_hosts(2)?;
//! network.set_loss(Link::Host(1), Direction::Down, 0.01)?;
//! let socket = network.host(0).run(|| std::net::UdpSocket::bind("0.0.0.0:0"))?;
//! socket.send_to(b"hello", (network.host(1).address(), 9))?;
//! # Ok::<(), std::io::Error>(())
//! ```

mod delay;
mod faults;
mod host;
mod namespace;
mod network;
mod one_cpu;
mod open_vswitch;
mod patience;
mod pim;
mod process;
mod routed;
mod tap;
mod traffic;

pub use delay::Delay;
pub use faults::Rate;
pub use host::{Host, INTERFACES, address_of};
pub use namespace::{Namespace, become_root_in_user_namespace};
pub use network::{Direction, HostPlan, Link, Network, Plan};
pub use one_cpu::stay_on_one_cpu;
pub use open_vswitch::OpenVswitch;
pub use patience::{PATIENCE, arrivals, mortal};
pub use pim::{PimNetwork, Router};
pub use process::Process;
pub use routed::Routed;
pub use tap::{Packet, Tap};
pub use traffic::{Flow, Traffic};
