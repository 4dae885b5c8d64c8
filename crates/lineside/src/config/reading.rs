//! Reads settings from text: a TOML file, then the environment, then whatever the program sets.

use std::ffi::OsString;
use std::fmt::Display;
use std::path::Path;
use std::str::FromStr;
use std::time::Duration;
use std::{env, io};

use lineside_seal::{holds_a_key, without_keys};

use super::Config;
use super::text_file::{self, at_line};
use crate::addresses::network;
use crate::kubernetes::is_service_variable;
use crate::{Error, Result};

const SYSTEM_FILE: &str = "/etc/lineside.toml";
const VARIABLE_PREFIX: &str = "LINESIDE_";
const FILE_VARIABLE: &str = "LINESIDE_CONFIG";

impl Config {
    /// Reads the file named by `LINESIDE_CONFIG`, or `/etc/lineside.toml` if there is one, and then the environment,
    /// in which `LINESIDE_WINDOW=30s` sets `window`. A `LINESIDE_*` variable that names no setting is an error,
    /// unless Kubernetes set it for a service.
    pub fn load() -> Result<Self> {
        Self::load_from(None)
    }

    /// Like [`load`](Self::load), but a file given here is read in place of the usual one.
    pub fn load_from(file: Option<&Path>) -> Result<Self> {
        let mut config = Self::default();
        let named = env::var_os(FILE_VARIABLE);
        // A link that leads nowhere, or out of this user's sight, is not an absent file: it may be what names the key.
        let is_absent = |path: &Path| path.symlink_metadata().is_err_and(|it| it.kind() == io::ErrorKind::NotFound);
        let system = || Some(Path::new(SYSTEM_FILE)).filter(|path| !is_absent(path));
        if let Some(path) = file.or(named.as_ref().map(Path::new)).or_else(system) {
            let failed = |problem: String| Error::ConfigFile {
                path: without_keys(&path.to_string_lossy()).into(),
                problem: without_keys(&problem),
            };
            let text = text_file::read_toml(path).map_err(failed)?;
            config.set_from_toml(&text).map_err(failed)?;
        }
        config.set_from_variables(env::vars_os())?;
        Ok(config)
    }

    /// Sets one setting from text. Durations are written like `500ms`, sizes like `1024` or `32MiB`, and lists with
    /// commas.
    pub fn set(&mut self, key: &str, value: &str) -> Result<()> {
        // Settings are printed and logged, so none may hold a key.
        if holds_a_key(value) && (key == "key_file" || value.contains(char::is_whitespace)) {
            return Err(Error::bad_setting(key, value, "this is a bus key; set `key_file` to the path of its file"));
        }
        let size = || {
            // `bytesize` ignores case, and would read megabits as eight times as much.
            if matches!(key, "max_rate" | "unicast_budget") && value.trim_end().ends_with('b') {
                return Err(Error::bad_setting(
                    key,
                    value,
                    "`b` may mean bits; give bytes a second, as in 12.5MB for 100 Mbit/s",
                ));
            }
            parse(key, value).map(|size: bytesize::ByteSize| size.0.try_into().unwrap_or(usize::MAX))
        };
        let duration = || parse::<humantime::Duration>(key, value).map(Duration::from);
        match key {
            "bus" => self.bus = value.to_owned(),
            "key_file" => self.key_file = Some(value.into()),
            "publishers_file" => self.publishers_file = Some(value.into()),
            "interface" if !value.contains(',') => {
                (self.interface, self.interfaces) = (Some(value.to_owned()), Vec::new())
            }
            "interface" | "interfaces" => {
                self.interfaces = parse_list(key, value)?;
                self.interface.take_if(|_| !self.interfaces.is_empty());
            }
            "first_group" => self.first_group = Some(parse(key, value)?),
            "port" => self.port = Some(parse(key, value)?),
            "groups" => self.groups = parse(key, value)?,
            "ttl" => self.ttl = parse(key, value)?,
            "dscp" => self.dscp = parse(key, value)?,
            "catch_up_dscp" => self.catch_up_dscp = Some(parse(key, value)?),
            "scope" => self.scope = parse_list(key, value)?,
            "sources" => self.sources = parse_list(key, value)?,
            "peers" => self.peers = parse_list(key, value)?,
            "unicast_ports" => self.unicast_ports = Some(parse(key, value)?),
            "unicast_budget" => self.unicast_budget = size()?,
            "max_rate" => self.max_rate = Some(size()?),
            "congestion_reporters" => {
                let parse = |item: &String| network(item).map_err(|problem| Error::bad_setting(key, item, problem));
                self.congestion_reporters = parse_list(key, value)?.iter().map(parse).collect::<Result<_>>()?;
            }
            "max_datagram" => self.max_datagram = size()?,
            "window" => self.window = duration()?,
            "window_bytes" => self.window_bytes = size()?,
            "history_dir" => self.history_dir = Some(value.into()),
            "history_age" => self.history_age = duration()?,
            "history_bytes" => self.history_bytes = size()? as u64,
            "state_bytes" => self.state_bytes = size()?,
            "held_bytes" => self.held_bytes = size()?,
            "close_linger" => self.close_linger = Some(duration()?),
            "behind_after" => self.behind_after = duration()?,
            "desk_name" => self.desk_name = Some(value.to_owned()),
            "audit_dir" => self.audit_dir = Some(value.into()),
            "audit_keep" => self.audit_keep = duration()?,
            "audit_bytes" => self.audit_bytes = size()? as u64,
            "socket_buffer_bytes" => self.socket_buffer_bytes = size()?,
            _ => {
                let nearest = nearest(key, Self::KEYS.iter().map(|&key| key.to_owned()));
                return Err(Error::UnknownSetting { key: without_keys(key), nearest });
            }
        }
        Ok(())
    }

    /// A misspelt variable is refused rather than passed over, since it may be the one that turns encryption on.
    fn set_from_variables(&mut self, variables: impl Iterator<Item = (OsString, OsString)>) -> Result<()> {
        let variable = |key: &&str| format!("{VARIABLE_PREFIX}{}", key.to_uppercase());
        let text = |it: OsString| it.to_string_lossy().into_owned();
        let variables = variables.map(|(name, value)| (text(name), text(value)));
        let ours = Vec::from_iter(variables.filter(|(name, _)| name.starts_with(VARIABLE_PREFIX)));
        for (name, value) in &ours {
            if name == FILE_VARIABLE || is_service_variable(name, value, ours.iter().map(|(name, _)| name.as_str())) {
                continue;
            }
            let Some(key) = Self::KEYS.iter().find(|key| variable(key) == *name) else {
                let nearest = nearest(name, Self::KEYS.iter().map(variable).chain([FILE_VARIABLE.to_owned()]));
                return Err(Error::UnknownVariable { name: name.clone(), nearest });
            };
            // A file of variables that was saved on Windows leaves a CR in each.
            self.set(key, value.trim_end_matches('\r'))?;
        }
        Ok(())
    }

    fn set_from_toml(&mut self, text: &str) -> Result<(), String> {
        let table = text.parse::<toml::Table>();
        let table = table.map_err(|it| at_line(text, it.span().map_or(0, |span| span.start), it.message()))?;
        if table.contains_key("interface")
            && table.get("interfaces").is_some_and(|it| *it != toml::Value::Array(vec![]))
        {
            return Err("it sets both `interface` and `interfaces`; keep one".to_owned());
        }
        for (key, value) in table {
            let plain = |value: &toml::Value| value.as_str().map_or_else(|| value.to_string(), str::to_owned);
            let list = value.as_array().map(|items| items.iter().map(plain).collect::<Vec<_>>().join(","));
            let value = list.unwrap_or_else(|| plain(&value));
            self.set(&key, &value).map_err(|error| error.to_string())?;
        }
        Ok(())
    }
}

/// Jaro's measure forgives a name that was cut short, where counting edits would take `KEY` for `BUS`.
fn nearest(typed: &str, names: impl Iterator<Item = String>) -> String {
    let bare = |name: &str| name.trim_start_matches(VARIABLE_PREFIX).to_lowercase();
    let likeness = |name: &str| strsim::jaro_winkler(&bare(typed), &bare(name));
    names.max_by(|one, other| likeness(one).total_cmp(&likeness(other))).unwrap_or_default()
}

fn parse<T: FromStr<Err: Display>>(key: &str, value: &str) -> Result<T> {
    value.parse().map_err(|problem| Error::bad_setting(key, value, problem))
}

fn parse_list<T: FromStr<Err: Display>>(key: &str, value: &str) -> Result<Vec<T>> {
    value.split([',', ' ']).filter(|item| !item.is_empty()).map(|item| parse(key, item)).collect()
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    fn read(text: &str) -> Result<Config, String> {
        let mut config = Config::default();
        config.set_from_toml(text)?;
        config.validate().map_err(|error| error.to_string())?;
        Ok(config)
    }

    #[test]
    fn every_setting_is_read_back_as_it_was_written() {
        let config = Config {
            bus: "yard".into(),
            key_file: Some("/etc/yard.key".into()),
            publishers_file: Some("/etc/yard-publishers.toml".into()),
            scope: vec!["yard.>".into(), "alarm".into()],
            interface: Some("eth7".into()),
            interfaces: Vec::new(),
            first_group: Some(Ipv4Addr::new(239, 1, 2, 0)),
            port: Some(4000),
            groups: 64,
            ttl: 3,
            dscp: 34,
            catch_up_dscp: Some(8),
            sources: vec![Ipv4Addr::new(192, 0, 2, 1), Ipv4Addr::new(192, 0, 2, 2)],
            peers: vec!["feed1".parse().unwrap(), "192.0.2.7:5000".parse().unwrap()],
            unicast_ports: Some("6000-6003".parse().unwrap()),
            unicast_budget: 5 << 20,
            max_rate: Some(12_500_000),
            congestion_reporters: vec!["10.1.0.0/16".parse().unwrap(), Ipv4Addr::new(192, 0, 2, 9).into()],
            max_datagram: 8972,
            window: Duration::from_millis(2500),
            window_bytes: 123_456_789,
            history_dir: Some("/var/lib/yard".into()),
            history_age: Duration::from_secs(600),
            history_bytes: 9 << 20,
            state_bytes: 5 << 20,
            held_bytes: 7 << 20,
            close_linger: Some(Duration::from_secs(2)),
            behind_after: Duration::from_millis(400),
            desk_name: Some("dispatch-17".into()),
            audit_dir: Some("/var/log/yard".into()),
            audit_keep: Duration::from_secs(900),
            audit_bytes: 11 << 20,
            socket_buffer_bytes: 1 << 20,
        };
        let text = toml::to_string(&config).unwrap();
        assert_eq!(text.lines().map(|line| line.split(' ').next().unwrap()).collect::<Vec<_>>(), Config::KEYS);
        assert_eq!(read(&text), Ok(config));
    }

    #[test]
    fn the_later_of_interface_and_interfaces_is_in_force() {
        let names = |config: &Config| Vec::from_iter(config.lans().into_iter().filter_map(|it| it.interface));
        let mut config = read("interfaces = ['a', 'b']").unwrap();
        assert_eq!(names(&config), ["a", "b"]);
        for (key, value) in [("interface", "c"), ("interfaces", "d,e"), ("interfaces", "f"), ("interface", "g,h")] {
            config.set(key, value).unwrap();
            assert_eq!(names(&config).join(","), value);
        }
    }

    #[test]
    fn sizes_may_have_units() {
        assert_eq!(read("held_bytes = '8MiB'").unwrap().held_bytes, 8 << 20);
    }

    #[test]
    fn a_rate_whose_unit_may_mean_bits_is_refused() {
        assert!(read("max_rate = '100Mb'").unwrap_err().to_string().contains("may mean bits"));
        assert!(read("unicast_budget = '100 mb'").is_err() && read("max_rate = '100MB'").is_ok());
    }

    fn read_variables(variables: &[(&str, &str)]) -> Result<Config> {
        let mut config = Config::default();
        config.set_from_variables(variables.iter().map(|&(name, value)| (name.into(), value.into())))?;
        Ok(config)
    }

    #[test]
    fn a_variable_from_a_file_with_crlf_names_the_same_bus() {
        assert_eq!(read_variables(&[("LINESIDE_BUS", "training\r")]).unwrap().bus, "training");
    }

    #[test]
    fn variables_of_other_programs_are_left_alone() {
        let variables = [("LINESIDE", "1"), ("MY_LINESIDE_X", "1"), ("LINESIDE_CONFIG", "f"), ("LINESIDE_TTL", "4")];
        assert_eq!(read_variables(&variables).unwrap(), Config { ttl: 4, ..Config::default() });
    }

    #[test]
    fn variables_of_kubernetes_services_are_left_alone_and_mistakes_beside_them_are_not() {
        let services = [
            ("LINESIDE_SERVICE_HOST", "10.0.0.11"),
            ("LINESIDE_SERVICE_PORT", "9100"),
            ("LINESIDE_SERVICE_PORT_HTTP_METRICS", "9100"),
            ("LINESIDE_PORT", "tcp://10.0.0.11:9100"),
            ("LINESIDE_PORT_9100_TCP", "tcp://10.0.0.11:9100"),
            ("LINESIDE_PORT_9100_TCP_ADDR", "10.0.0.11"),
            ("LINESIDE_FEED_SERVICE_HOST", "10.0.0.12"),
            ("LINESIDE_FEED_PORT", "udp://10.0.0.12:7000"),
            ("LINESIDE_FEED_PORT_7000_UDP_PROTO", "udp"),
        ];
        let beside_them = |variable| read_variables(&[&services[..], &[variable]].concat());
        assert_eq!(read_variables(&services).unwrap(), Config::default());
        assert_eq!(beside_them(("LINESIDE_PORT", "4000")).unwrap().port, Some(4000));
        for mistake in ["LINESIDE_KEYFILE", "LINESIDE_PORTS", "LINESIDE_FEED_NAME", "LINESIDE_UNICAST_PORT"] {
            assert!(beside_them((mistake, "1")).is_err(), "{mistake}");
        }
        assert!(read_variables(&[("LINESIDE_PORT", "udp://239.1.1.1:4000")]).is_err());
    }

    #[test]
    fn a_misspelt_variable_is_refused_and_the_nearest_named() {
        for (typed, meant) in [
            ("LINESIDE_KEYFILE", "LINESIDE_KEY_FILE"),
            ("LINESIDE_KEY", "LINESIDE_KEY_FILE"),
            ("LINESIDE_key_file", "LINESIDE_KEY_FILE"),
            ("LINESIDE_CONF", "LINESIDE_CONFIG"),
            ("LINESIDE_WINDOWS", "LINESIDE_WINDOW"),
        ] {
            let error = read_variables(&[(typed, "k")]).unwrap_err().to_string();
            assert_eq!(error, format!("unknown environment variable `{typed}` (did you mean `{meant}`?)"));
        }
    }

    #[test]
    fn mistakes_name_the_setting() {
        for (text, expected) in [
            ("windw = '10s'", "unknown setting `windw` (did you mean `window`?)"),
            ("window = 10", "bad value `10` for the setting `window`"),
            ("ttl = 300", "`ttl`"),
            ("ttl = 0", "set `interface` to `lo`"),
            ("first_group = '224.0.0.200'", "routing protocols"),
            ("peers = ['10.9.0.010']", "leading zeros"),
            ("catch_up_dscp = 184", "`catch_up_dscp`"),
            ("port = 0", "`port`"),
            ("interfaces = ['a', 'b', 'c']", "at most two"),
            ("interfaces = ['a', 'a']", "one interface on each"),
            ("interfaces = ['a', 'b']\ninterface = 'a'", "keep one"),
            ("interfaces = ['a', 'b']\nmax_datagram = 500", "24 bytes more"),
            ("first_group = '232.1.0.0'", "`sources`"),
            ("sources = ['feed1']", "`sources`"),
            ("congestion_reporters = ['10.1.0.0/33']", "neither an IPv4 address nor a network"),
            ("peers = ['feed1:http']", "`peers`"),
            ("peers = [':5000']", "`peers`"),
            ("unicast_ports = '6000-5000'", "`unicast_ports`"),
            ("unicast_ports = '1-60000'", "at most 256"),
            ("desk_name = 'desk 17'", "`desk_name`"),
            ("desk_name = 'a-name-of-thirty-three-characters'", "`desk_name`"),
            ("groups = 0", "groups"),
            ("first_group = '10.0.0.1'", "`first_group`"),
            ("first_group = '239.255.255.0'", "all 1024 groups"),
            // In these three only the shadows are out of place.
            ("first_group = '239.255.252.0'", "as many again"),
            ("first_group = '231.255.252.0'", "`sources`"),
            ("groups = 32768", "32,767"),
        ] {
            let error = read(text).unwrap_err();
            assert!(error.contains(expected), "{text}: {error}");
        }
    }

    #[test]
    fn no_error_of_the_library_quotes_a_key() {
        let (digits, file) = ("5e".repeat(32), tempfile::NamedTempFile::new().unwrap());
        let line = format!("seal {digits}");
        std::fs::write(&file, &line).unwrap();
        let mut errors = Vec::from([file.path(), line.as_ref()].map(|it| Config::load_from(Some(it)).unwrap_err()));
        errors.extend(Config::KEYS.iter().map(|key| Config::default().set(key, &line).unwrap_err()));
        errors.extend(["key_file", "ttl", &digits].map(|key| Config::default().set(key, &digits).unwrap_err()));
        for error in errors {
            assert!(!format!("{error} {error:?}").contains(&digits), "{error}");
        }
    }
}
