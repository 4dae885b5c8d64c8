//! The variables that Kubernetes gives every pod for each service in its namespace.
//!
//! A service named `lineside` or `lineside-feed` puts them under the settings' prefix, and even sets `LINESIDE_PORT`.

/// Whether a variable is one of those of a service, given the names of all variables.
///
/// `SERVICE_HOST` is set for each service, so without it a variable of the same shape is somebody's mistake.
pub(crate) fn is_service_variable<'a>(name: &str, value: &str, names: impl Iterator<Item = &'a str>) -> bool {
    let services = names.filter_map(|it| it.strip_suffix("SERVICE_HOST")).filter(|service| service.ends_with('_'));
    services.filter_map(|service| name.strip_prefix(service)).any(|rest| {
        match rest.split('_').collect::<Vec<_>>()[..] {
            ["SERVICE", "HOST"] | ["SERVICE", "PORT", ..] => true,
            // A number here is the pod's own setting, which overrides the service's URL.
            ["PORT"] => value.contains("://"),
            ["PORT", port, "TCP" | "UDP" | "SCTP", ..] => port.parse::<u16>().is_ok(),
            _ => false,
        }
    })
}
