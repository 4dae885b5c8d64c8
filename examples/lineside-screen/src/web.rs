//! Serves the page and its buttons beside the desk's events, on this machine's loopback address only.

use std::net::{Ipv4Addr, TcpListener};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use axum::Router;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::routing::post;
use lineside_web::{Origins, file};
use tokio::sync::oneshot;

use crate::stage::Stage;

/// What a button says, and the way back for the stage's report.
type Order = (String, oneshot::Sender<Result<String>>);

pub fn serve(stage: &mut Stage, port: u16, timeout: Duration) -> Result<()> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port))
        .with_context(|| format!("cannot listen on port {port}; give another with --port"))?;
    let (address, (sender, orders)) = (listener.local_addr()?, mpsc::channel::<Order>());
    let pages = Router::new()
        .route("/", file("text/html; charset=utf-8", include_str!("../page/index.html")))
        .route("/screen.css", file("text/css; charset=utf-8", include_str!("../page/screen.css")))
        .route("/screen.js", file("text/javascript; charset=utf-8", include_str!("../page/screen.js")))
        .route("/{*order}", post(pass_on))
        .with_state(sender);
    lineside_web::serve(listener, &stage.hub, Origins::default(), pages)?;
    println!(
        "Open http://{address}/ in a browser. This stops on Ctrl-C, or in {}.",
        humantime::format_duration(timeout)
    );
    let started = Instant::now();
    while let Ok((order, reply)) = orders.recv_timeout(timeout.saturating_sub(started.elapsed())) {
        let _browser_has_gone = reply.send(stage.obey(&order).map(|()| stage.report().to_string()));
    }
    Ok(())
}

/// The main thread obeys, so that the desk's events flow meanwhile.
async fn pass_on(State(orders): State<mpsc::Sender<Order>>, Path(order): Path<String>) -> (StatusCode, String) {
    let (reply, report) = oneshot::channel();
    let _stage_has_ended = orders.send((order, reply));
    match report.await.context("the stage has ended").flatten() {
        Ok(report) => (StatusCode::OK, report),
        Err(error) => (StatusCode::BAD_REQUEST, format!("{error:#}")),
    }
}
