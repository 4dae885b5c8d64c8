//! Serves the page, on this machine's loopback address only.

use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use tiny_http::{Header, Method, Request, Response, Server};

use crate::stage::Stage;

pub fn serve(stage: &mut Stage, port: u16, timeout: Duration) -> Result<()> {
    let server = Server::http((Ipv4Addr::LOCALHOST, port))
        .map_err(|error| anyhow!("cannot listen on port {port}: {error}; give another with --port"))?;
    println!(
        "Open http://{}/ in a browser. This stops on Ctrl-C, or in {}.",
        server.server_addr(),
        humantime::format_duration(timeout)
    );
    let started = Instant::now();
    while let Some(left) = timeout.checked_sub(started.elapsed()) {
        let Some(request) = server.recv_timeout(left)? else { continue };
        let (code, (kind, body)) = match answer(stage, &request) {
            Ok(content) => (200, content),
            Err(error) => (400, ("text/plain", format!("{error:#}"))),
        };
        let kind = Header::from_bytes("Content-Type", format!("{kind}; charset=utf-8")).expect("it is ASCII");
        // The page starts a new desk as it loads, and would do so in another site's hidden frame too.
        let no_frames = Header::from_bytes("Content-Security-Policy", "frame-ancestors 'none'").expect("it is ASCII");
        let response = Response::from_string(body).with_status_code(code).with_header(kind).with_header(no_frames);
        let _browser_has_gone = request.respond(response);
    }
    Ok(())
}

/// A media type and a body.
fn answer(stage: &mut Stage, request: &Request) -> Result<(&'static str, String)> {
    // Another site can point its own name at this address, and the browser then takes our pages for that site's.
    let host = request.headers().iter().find(|header| header.field.equiv("Host")).map(|header| header.value.as_str());
    ensure!(matches!(host.and_then(|it| it.split(':').next()), Some("127.0.0.1" | "localhost")), "ask for 127.0.0.1");
    // Another site's page cannot add a header without leave, and so cannot press the buttons.
    let is_ours = request.headers().iter().any(|header| header.field.equiv("Lineside-Screen"));
    Ok(match (request.method(), request.url()) {
        (Method::Get, "/") => ("text/html", include_str!("../page/index.html").into()),
        (Method::Get, "/screen.css") => ("text/css", include_str!("../page/screen.css").into()),
        (Method::Get, "/screen.js") => ("text/javascript", include_str!("../page/screen.js").into()),
        (Method::Get, "/report") => ("application/json", stage.report()?.to_string()),
        (Method::Post, order) if is_ours => {
            stage.obey(order.trim_start_matches('/')).map(|()| ("text/plain", String::new()))?
        }
        _ => bail!("there is no such page"),
    })
}
