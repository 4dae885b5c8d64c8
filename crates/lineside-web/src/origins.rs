//! Which requests are answered. Any site that the browser has open can send requests to this host.

use std::net::IpAddr;

use axum::http::header::{HOST, ORIGIN, REFERER};
use axum::http::uri::{Authority, Uri};
use axum::http::{HeaderMap, HeaderName};

const FETCH_SITE: HeaderName = HeaderName::from_static("sec-fetch-site");
const FETCH_MODE: HeaderName = HeaderName::from_static("sec-fetch-mode");

/// The origins whose pages may read from the server, besides its own.
#[derive(Clone, Default)]
pub struct Origins(Vec<String>);

impl Origins {
    /// Each is written as a browser writes it, such as `http://wall.example:8080`.
    pub fn new(origins: &[String]) -> Result<Self, String> {
        let plain = |origin: &String| {
            let uri =
                origin.to_ascii_lowercase().parse::<Uri>().ok().filter(|it| it.path() == "/" && it.query().is_none());
            let (scheme, authority) = uri.as_ref().and_then(|it| it.scheme_str().zip(it.authority()))?;
            let usual_port = [("http", ":80"), ("https", ":443")].into_iter().find(|it| it.0 == scheme)?.1;
            let authority = authority.as_str().trim_end_matches(usual_port);
            (!authority.contains(['*', '@'])).then(|| format!("{scheme}://{authority}"))
        };
        let refuse = |origin| format!("{origin:?} is not an origin, such as http://wall.example:8080");
        origins.iter().map(|it| plain(it).ok_or_else(|| refuse(it))).collect::<Result<_, _>>().map(Self)
    }

    /// If not, it says why.
    pub(crate) fn admit(&self, headers: &HeaderMap) -> Result<(), &'static str> {
        let text = |name| headers.get(name).map(|it| it.to_str().unwrap_or_default());
        let host = text(HOST).unwrap_or_default();
        if !self.is_own_host(host) {
            return Err("ask for this server by its address, or name this origin in --allow-origin");
        }
        let is_admitted = match text(ORIGIN) {
            Some(origin) => origin.strip_prefix("http://") == Some(host) || self.0.iter().any(|it| it == origin),
            // Another site's images and scripts state no origin. A link from there is harmless.
            None => {
                matches!(text(FETCH_SITE), None | Some("same-origin" | "none")) || text(FETCH_MODE) == Some("navigate")
            }
        };
        if is_admitted { Ok(()) } else { Err("another origin's page may read this only if --allow-origin names it") }
    }

    /// Whether a request says that it comes from a page of one of the named origins.
    pub(crate) fn has_referred(&self, headers: &HeaderMap) -> bool {
        let page = headers.get(REFERER).and_then(|it| it.to_str().ok()).unwrap_or_default();
        self.0.iter().any(|origin| page.strip_prefix(origin).is_some_and(|path| path.starts_with('/')))
    }

    /// Another site can point its own name at this host, and the browser then takes our pages for that site's.
    fn is_own_host(&self, host: &str) -> bool {
        let is_address = |name: &str| name == "localhost" || name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok();
        host.parse::<Authority>().is_ok_and(|it| is_address(it.host()))
            || self.0.iter().any(|origin| origin.split_once("://").is_some_and(|it| it.1 == host))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn admits(allowed: &[&str], headers: &[(&'static str, &'static str)]) -> bool {
        let origins = Origins::new(&Vec::from_iter(allowed.iter().map(|it| it.to_string()))).unwrap();
        origins.admit(&headers.iter().map(|it| (it.0.parse().unwrap(), it.1.parse().unwrap())).collect()).is_ok()
    }

    #[test]
    fn only_its_own_pages_and_those_that_are_named_may_read() {
        let host = ("host", "127.0.0.1:8080");
        assert!(admits(&[], &[host]) && admits(&[], &[("host", "[::1]:8080")]));
        assert!(admits(&[], &[host, ("origin", "http://127.0.0.1:8080")]));
        for other in ["http://127.0.0.1:9090", "http://wall.example", "null"] {
            assert!(!admits(&[], &[host, ("origin", other)]), "{other}");
        }
        assert!(admits(&["HTTP://Wall.example:80/"], &[host, ("origin", "http://wall.example")]));
        assert!(!admits(&[], &[host, ("sec-fetch-site", "cross-site"), ("sec-fetch-mode", "no-cors")]));
        assert!(admits(&[], &[host, ("sec-fetch-site", "cross-site"), ("sec-fetch-mode", "navigate")]));
    }

    #[test]
    fn a_name_that_points_at_this_host_must_be_named() {
        let headers = [("host", "wall.example:8080"), ("origin", "http://wall.example:8080")];
        assert!(!admits(&[], &headers) && !admits(&[], &headers[..1]) && !admits(&[], &[]));
        assert!(admits(&["http://wall.example:8080"], &headers));
    }

    #[test]
    fn what_is_not_an_origin_is_refused() {
        for text in ["*", "wall.example", "http://*.example", "http://wall.example/page", "file://a", ""] {
            assert!(Origins::new(&[text.to_owned()]).is_err(), "{text}");
        }
    }
}
