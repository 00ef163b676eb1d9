//! The endpoints that every node offers to Prometheus and to probes.
//!
//! `/metrics` is OpenMetrics text, `/healthz` says that the process is alive and depends on nothing
//! else, and `/readyz` says whether a rolling update may go on to the next node. Callers are not
//! authenticated, so each gets one short request, and the oldest is dropped when too many wait.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::future::ready;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use hyper::body::Incoming;
use hyper::header::{ALLOW, CONTENT_TYPE};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::task::JoinHandle;

use crate::metrics::{Observable, scrape};

/// How many callers may wait, if the process has files enough.
pub const MAX_CALLERS: usize = 64;
const MAX_REQUEST_BYTES: usize = 8 << 10;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

const PLAIN: &str = "text/plain; charset=utf-8";
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Endpoints that are up. Until they are shown a node, it is alive, has no metrics and is not ready.
#[derive(Clone, Default)]
pub struct Endpoints(Arc<OnceLock<Arc<dyn Observable>>>);

impl Endpoints {
    /// From now on they tell of this `node`.
    pub fn show(&self, node: Arc<dyn Observable>) {
        self.0.get_or_init(|| node);
    }
}

/// Answers requests on `listener`, on the current runtime, for as long as that lives.
pub fn start(listener: std::net::TcpListener, max_callers: usize) -> std::io::Result<Endpoints> {
    listener.set_nonblocking(true)?;
    let endpoints = Endpoints::default();
    tokio::spawn(serve(TcpListener::from_std(listener)?, endpoints.clone(), max_callers));
    Ok(endpoints)
}

async fn serve(listener: TcpListener, node: Endpoints, max_callers: usize) {
    let mut callers = VecDeque::<JoinHandle<_>>::new();
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            // Out of file descriptors, most likely: spinning would not bring them back.
            tokio::time::sleep(Duration::from_millis(100)).await;
            continue;
        };
        callers.retain(|caller| !caller.is_finished());
        let is_full = callers.len() >= max_callers;
        if let Some(oldest) = callers.pop_front_if(|_| is_full) {
            oldest.abort();
            // Or a flood of callers would be accepted faster than their sockets are closed.
            let _ = oldest.await;
        }
        callers.push_back(tokio::spawn(tokio::time::timeout(REQUEST_TIMEOUT, answer(stream, node.clone()))));
    }
}

pub(crate) async fn answer(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    node: Endpoints,
) -> hyper::Result<()> {
    let service = service_fn(|request| ready(Ok::<_, Infallible>(page(&request, node.0.get().cloned()))));
    let mut http = http1::Builder::new();
    http.keep_alive(false).half_close(true).max_buf_size(MAX_REQUEST_BYTES);
    http.serve_connection(TokioIo::new(stream), service).await
}

fn page(request: &Request<Incoming>, node: Option<Arc<dyn Observable>>) -> Response<String> {
    let (status, kind, body) = match request.uri().path() {
        _ if !matches!(*request.method(), Method::GET | Method::HEAD) => {
            (StatusCode::METHOD_NOT_ALLOWED, PLAIN, "use GET\n".into())
        }
        "/metrics" => (StatusCode::OK, OPEN_METRICS, scrape(node)),
        "/healthz" => (StatusCode::OK, PLAIN, "alive\n".into()),
        "/readyz" => match node.map_or(Err("starting".into()), |node| node.readiness()) {
            Ok(()) => (StatusCode::OK, PLAIN, "ready\n".into()),
            Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, PLAIN, reason + "\n"),
        },
        _ => (StatusCode::NOT_FOUND, PLAIN, "try /metrics, /healthz or /readyz\n".into()),
    };
    let response = Response::builder().status(status).header(CONTENT_TYPE, kind).header(ALLOW, "GET, HEAD");
    response.body(body).expect("the headers are constants")
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpStream;

    use super::*;

    #[tokio::test]
    async fn probes_are_answered_as_http_says_while_idle_callers_take_every_place() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        start(listener, MAX_CALLERS).unwrap();
        let mut idle = Vec::new();
        for _ in 0..MAX_CALLERS {
            idle.push(TcpStream::connect(address).await.unwrap());
        }
        for (request, status, ending) in [
            ("GET /healthz?verbose HTTP/1.1", "200", "alive\n"),
            ("HEAD /healthz HTTP/1.1", "200", "\r\n\r\n"),
            ("GET http://proxied/readyz HTTP/1.0", "503", "starting\n"),
            ("POST /metrics HTTP/1.1", "405", "GET\n"),
            ("GET /metrics", "400", "\r\n\r\n"),
        ] {
            let (mut stream, mut response) = (TcpStream::connect(address).await.unwrap(), String::new());
            stream.write_all(format!("{request}\r\n\r\n").as_bytes()).await.unwrap();
            stream.read_to_string(&mut response).await.unwrap();
            assert!(response.split(' ').nth(1) == Some(status) && response.ends_with(ending), "{response}");
        }
    }
}
