//! The HTTP server.

use std::convert::Infallible;
use std::io;
use std::net::TcpListener;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::header::{
    ACCESS_CONTROL_ALLOW_ORIGIN, CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, ORIGIN, X_CONTENT_TYPE_OPTIONS,
};
use axum::http::{HeaderName, HeaderValue, StatusCode};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::sse::{Event, Sse};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, get};
use axum::serve::Listener;
use futures_util::stream::{self, StreamExt};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use socket2::SockRef;
use tokio::sync::Semaphore;
use tower_http::services::ServeDir;

use crate::{Hub, Origins};

/// Each may hold a copy of the whole picture.
const MOST_BROWSERS: usize = 64;

/// A connection is closed once it has taken nothing that was sent to it, or has sent no request, for this long.
const LONGEST_SILENCE: Duration = Duration::from_secs(5);

/// The longest head of a request, and the most of a page's frames that wait where its backlog cannot count them.
const BUFFER_BYTES: usize = 64 << 10;

const RESOURCE_POLICY: HeaderName = HeaderName::from_static("cross-origin-resource-policy");

/// Without this, nginx holds frames back until it has a buffer full.
const NO_BUFFERING: (&str, &str) = ("x-accel-buffering", "no");

/// Starts a thread that serves `/events`, `/time`, `/lineside.js` and these pages for as long as the process lives.
pub fn serve(listener: TcpListener, hub: &Hub, origins: Origins, pages: Router) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    listener.set_nonblocking(true)?;
    // Its connections inherit these.
    SockRef::from(&listener).set_tcp_nodelay(true)?;
    SockRef::from(&listener).set_tcp_user_timeout(Some(LONGEST_SILENCE))?;
    let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
    let routes = pages
        .route("/events", get(send_events).with_state((hub.clone(), Arc::new(Semaphore::new(MOST_BROWSERS)))))
        .route("/time", get(tell_time).with_state(hub.clone()))
        .route("/lineside.js", file("text/javascript; charset=utf-8", include_str!("../page/lineside.js")))
        .layer(from_fn_with_state(origins, guard));
    let thread = std::thread::Builder::new().name("lineside-web".to_owned());
    thread.spawn(move || runtime.block_on(accept(listener, routes))).map(drop)
}

/// `axum::serve` would wait for a request for ever.
async fn accept(mut listener: tokio::net::TcpListener, routes: Router) {
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(LONGEST_SILENCE).max_buf_size(BUFFER_BYTES);
    loop {
        let (connection, _) = Listener::accept(&mut listener).await;
        tokio::spawn(http.serve_connection(TokioIo::new(connection), TowerToHyperService::new(routes.clone())));
    }
}

/// A table of the keys, and the latest messages.
pub fn plain_page() -> Router {
    Router::new()
        .route("/", file("text/html; charset=utf-8", include_str!("../page/index.html")))
        .route("/page.js", file("text/javascript; charset=utf-8", include_str!("../page/page.js")))
}

/// The files of a folder, with its `index.html` at `/`.
pub fn folder(path: &Path) -> Router {
    Router::new().fallback_service(ServeDir::new(path))
}

/// A page that is built into the program.
pub fn file<S: Clone + Send + Sync + 'static>(media_type: &'static str, text: &'static str) -> MethodRouter<S> {
    get(([(CONTENT_TYPE, media_type)], text))
}

async fn guard(State(origins): State<Origins>, request: Request, next: Next) -> Response {
    if let Err(why) = origins.admit(request.headers()) {
        return (StatusCode::FORBIDDEN, why).into_response();
    }
    let origin = request.headers().get(ORIGIN).cloned();
    // Over plain HTTP on a LAN, a request for a script or an image does not say whose page it is for. The browser knows.
    let policy = if origins.has_referred(request.headers()) { "cross-origin" } else { "same-origin" };
    let mut response = next.run(request).await;
    let headers = response.headers_mut();
    headers.extend(origin.map(|it| (ACCESS_CONTROL_ALLOW_ORIGIN, it)));
    headers.insert(CONTENT_SECURITY_POLICY, HeaderValue::from_static("frame-ancestors 'none'"));
    headers.insert(RESOURCE_POLICY, HeaderValue::from_static(policy));
    headers.insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    headers.insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    response
}

async fn send_events(State((hub, places)): State<(Hub, Arc<Semaphore>)>) -> Response {
    let Ok(place) = places.try_acquire_owned() else {
        return (StatusCode::SERVICE_UNAVAILABLE, format!("{MOST_BROWSERS} pages are connected already"))
            .into_response();
    };
    let (first, later) = hub.join();
    let later = stream::unfold((later, place), async |(mut later, place)| Some((later.next().await?, (later, place))));
    let frames = stream::iter([first]).chain(later);
    ([NO_BUFFERING], Sse::new(frames.map(|json| Ok::<_, Infallible>(Event::default().data(json))))).into_response()
}

async fn tell_time(State(hub): State<Hub>) -> impl IntoResponse {
    ([(CONTENT_TYPE, "application/json")], serde_json::to_string(&hub.read_clock()).expect("it has only numbers"))
}
