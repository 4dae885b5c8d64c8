//! The flags that every subcommand shares.

use std::ffi::OsString;
use std::path::PathBuf;

use clap::Parser;
use lineside::Config;

// Flags override the environment, which overrides the file.
#[derive(clap::Args)]
#[command(next_help_heading = "Bus settings (flags override LINESIDE_* variables, which override the file)")]
#[group(skip)]
pub struct BusOptions {
    /// The TOML file to read [default: $LINESIDE_CONFIG, or /etc/lineside.toml if it exists]
    #[arg(long, global = true, value_name = "FILE")]
    config: Option<PathBuf>,
    /// The bus's name, which picks its groups and port [default: lineside]
    #[arg(long, global = true, value_name = "NAME")]
    bus: Option<String>,
    /// The network interface, by name or IPv4 address, or one on each of two LANs [default: from the routing table]
    #[arg(long, visible_alias = "interfaces", global = true, value_name = "NAME[,NAME]")]
    interface: Option<String>,
    /// Publishers' hosts to ask by unicast, where multicast may not arrive
    #[arg(long, global = true, value_name = "HOST,...")]
    peers: Option<String>,
    /// Any setting, such as window=30s; may be repeated
    #[arg(long, global = true, value_name = "KEY=VALUE", value_parser = key_and_value)]
    set: Vec<(String, String)>,
}

/// The flags before the subcommand.
#[derive(Parser)]
struct Leading {
    #[command(flatten)]
    bus: BusOptions,
    #[arg(trailing_var_arg = true)]
    rest: Vec<OsString>,
}

impl BusOptions {
    /// The parser lets the `--set` flags after the subcommand replace those before it.
    pub fn with_leading_settings(self) -> Self {
        Self { set: [Leading::parse().bus.set, self.set].concat(), ..self }
    }

    /// The settings in force.
    pub fn config(&self) -> lineside::Result<Config> {
        let mut config = Config::load_from(self.config.as_deref())?;
        for (key, value) in &self.set {
            config.set(key, value)?;
        }
        if let Some(peers) = &self.peers {
            config.set("peers", peers)?;
        }
        config.bus = self.bus.clone().unwrap_or(config.bus);
        if let Some(interface) = &self.interface {
            config.set("interface", interface)?;
        }
        config.validate()?;
        Ok(config)
    }
}

fn key_and_value(text: &str) -> Result<(String, String), &'static str> {
    let (key, value) = text.split_once('=').ok_or("write KEY=VALUE, as in window=30s")?;
    Ok((key.to_owned(), value.to_owned()))
}

/// Fails if there are any `peers` from which no publisher has answered.
pub fn ensure_peers_answered(unanswered: &[String]) -> anyhow::Result<()> {
    anyhow::ensure!(
        unanswered.is_empty(),
        "{} of `peers` may have publishers that have not answered, so those are left out; try `lineside doctor`",
        unanswered.join(", ")
    );
    Ok(())
}
