//! Checks each setting's range, and the settings against each other.

use std::time::Duration;

use lineside_proto::lans::LABEL_BYTES;

use super::Config;
use crate::{Error, Result};

impl Config {
    /// Checks the settings against each other. Opening a publisher or a subscriber does this too.
    pub fn validate(&self) -> Result<()> {
        self.protocol_settings().validate()?;
        self.validate_interfaces()?;
        let addresses = self.addresses();
        let last_group = addresses.address(self.last_group());
        if !addresses.first_group.is_multicast() || !last_group.is_multicast() {
            let problem = format!(
                "all {} groups, and as many again for catching up, must lie in 224.0.0.0/4; try 239.192.0.0",
                self.groups
            );
            return Err(Error::bad_setting("first_group", addresses.first_group, problem));
        }
        if addresses.first_group.octets()[..3] == [224, 0, 0] {
            let problem =
                "224.0.0.0/24 belongs to routing protocols, and switches send it to every port; try 239.192.0.0";
            return Err(Error::bad_setting("first_group", addresses.first_group, problem));
        }
        if self.ttl == 0 {
            let problem = "it would not keep messages on this host; for that, set `interface` to `lo`";
            return Err(Error::bad_setting("ttl", 0, problem));
        }
        if [addresses.first_group, last_group].iter().any(|it| it.octets()[0] == 232) && self.sources.is_empty() {
            let problem = "routers carry 232.0.0.0/8 only from named senders; list the publishers' hosts in `sources`";
            return Err(Error::bad_setting("first_group", addresses.first_group, problem));
        }
        if let Some(source) = self.sources.iter().find(|it| it.is_multicast() || it.is_unspecified()) {
            return Err(Error::bad_setting("sources", source, "each must be the address of a publisher's host"));
        }
        for (key, dscp) in [("dscp", self.dscp), ("catch_up_dscp", self.catch_up_dscp.unwrap_or(0))] {
            if dscp > 63 {
                return Err(Error::bad_setting(key, dscp, "a DSCP is from 0 to 63, and a quarter of the TOS byte"));
            }
        }
        for (key, folder) in [("history_dir", &self.history_dir), ("audit_dir", &self.audit_dir)] {
            if folder.as_ref().is_some_and(|it| it.as_os_str().is_empty()) {
                return Err(Error::bad_setting(key, "", "give the path of a folder"));
            }
        }
        for (key, age) in [("history_age", self.history_age), ("audit_keep", self.audit_keep)] {
            if age < Duration::from_secs(1) {
                return Err(Error::bad_setting(key, humantime::format_duration(age), "it must be at least 1s"));
            }
        }
        for (key, bytes) in [("history_bytes", self.history_bytes), ("audit_bytes", self.audit_bytes)] {
            if bytes < 1 << 20 {
                return Err(Error::bad_setting(key, bytes, "it must be at least 1MiB"));
            }
        }
        if addresses.port == 0 {
            return Err(Error::bad_setting("port", 0, "every process on the bus must use the same, fixed port"));
        }
        Ok(())
    }

    fn validate_interfaces(&self) -> Result<()> {
        let problem = match &self.interfaces[..] {
            [_, _, _, ..] => "a bus has at most two LANs",
            [first, second] if first == second => "name one interface on each LAN",
            [_, _] => {
                let labelled = Self { max_datagram: self.max_datagram - LABEL_BYTES, ..self.clone() };
                let problem = format!("two `interfaces` need {LABEL_BYTES} bytes more than the least for one");
                let too_small = |_| Error::bad_setting("max_datagram", self.max_datagram, problem);
                return labelled.protocol_settings().validate().map_err(too_small);
            }
            _ => return Ok(()),
        };
        Err(Error::bad_setting("interfaces", self.interfaces.join(","), problem))
    }
}
