//! The endpoints that every node offers to Prometheus and to probes.
//!
//! `/metrics` is OpenMetrics text, `/healthz` says that the process is alive and depends on nothing
//! else, and `/readyz` says whether a rolling update may go on to the next node. Callers are not
//! authenticated, so each gets one short request, and the oldest is dropped when too many wait.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;

use crate::metrics::{Observable, scrape};

const MAX_CALLERS: usize = 64;
const MAX_REQUEST_BYTES: u64 = 8 << 10;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

const PLAIN: &str = "text/plain; charset=utf-8";
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Endpoints that are up. Until they are shown a node, it is alive, has no metrics and is not ready.
#[derive(Clone, Default)]
pub(crate) struct Endpoints(Arc<OnceLock<Arc<dyn Observable>>>);

impl Endpoints {
    pub fn show(&self, node: Arc<dyn Observable>) {
        self.0.get_or_init(|| node);
    }
}

/// Answers requests on `listener`, on the current runtime, for as long as that lives.
pub(crate) fn start(listener: std::net::TcpListener) -> std::io::Result<Endpoints> {
    listener.set_nonblocking(true)?;
    let endpoints = Endpoints::default();
    tokio::spawn(serve(TcpListener::from_std(listener)?, endpoints.clone()));
    Ok(endpoints)
}

async fn serve(listener: TcpListener, node: Endpoints) {
    let mut callers = VecDeque::<JoinHandle<_>>::new();
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            // Out of file descriptors, most likely: spinning would not bring them back.
            tokio::time::sleep(Duration::from_millis(100)).await;
            continue;
        };
        callers.retain(|caller| !caller.is_finished());
        let is_full = callers.len() >= MAX_CALLERS;
        if let Some(oldest) = callers.pop_front_if(|_| is_full) {
            oldest.abort();
        }
        callers.push_back(tokio::spawn(tokio::time::timeout(REQUEST_TIMEOUT, answer(stream, node.clone()))));
    }
}

async fn answer(mut stream: TcpStream, node: Endpoints) -> std::io::Result<()> {
    let mut lines = BufReader::new((&mut stream).take(MAX_REQUEST_BYTES)).lines();
    let request = lines.next_line().await?.unwrap_or_default();
    // Closing a socket with unread headers in it would reset the connection under the reply.
    while lines.next_line().await?.is_some_and(|header| !header.is_empty()) {}

    let (status, kind, body) = page(&request, node.0.get().cloned());
    let length = body.len();
    let head = format!("HTTP/1.1 {status}\r\nContent-Type: {kind}\r\nContent-Length: {length}\r\n");
    stream.write_all(format!("{head}Connection: close\r\n\r\n{body}").as_bytes()).await
}

fn page(request: &str, node: Option<Arc<dyn Observable>>) -> (&'static str, &'static str, String) {
    match request.strip_prefix("GET ").and_then(|target| target.split([' ', '?']).next()) {
        Some("/metrics") => ("200 OK", OPEN_METRICS, scrape(node)),
        Some("/healthz") => ("200 OK", PLAIN, "alive\n".into()),
        Some("/readyz") => match node.map_or(Err("starting".into()), |node| node.readiness()) {
            Ok(()) => ("200 OK", PLAIN, "ready\n".into()),
            Err(reason) => ("503 Service Unavailable", PLAIN, reason + "\n"),
        },
        _ => ("404 Not Found", PLAIN, "try /metrics, /healthz or /readyz\n".into()),
    }
}
