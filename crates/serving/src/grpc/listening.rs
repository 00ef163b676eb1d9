//! Connections: TCP, optionally TLS, and HTTP/2.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use hyper::server::conn::http2;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::health::HealthChecks;
use super::{Reader, calls};

/// Further callers wait in the kernel's queue.
const MAX_CONNECTIONS: usize = 16_384;
const MAX_CALLS_PER_CONNECTION: u32 = 1024;
/// A reader that stalls finds calls in its socket whose callers have given up meanwhile. HTTP/2 takes more
/// than this many for a flood, and closes the connection with all its other calls. Its default is only 20.
const MAX_UNREAD_CANCELLED_CALLS: usize = 4 * MAX_CALLS_PER_CONNECTION as usize;
/// A connection is closed unless a call on it has shown a token within this time. That is judged anew as often.
const PROOF_TIMEOUT: Duration = Duration::from_secs(10);
/// What the calls under way still get on a connection that is being closed.
const CLOSING_TIMEOUT: Duration = Duration::from_secs(3);
/// An idle connection is probed after this long, so that a machine that vanished holds nothing open.
const KEEPALIVE: Duration = Duration::from_secs(60);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(super) async fn accept_until(stop: impl Future<Output = ()>, socket: TcpListener, reader: Arc<Reader>) {
    let (mut stop, mut connections, (serving, stopped)) = (pin!(stop), JoinSet::new(), watch::channel(()));
    loop {
        tokio::select! {
            () = &mut stop => break,
            Some(_) = connections.join_next() => {}
            accepted = socket.accept(), if connections.len() < MAX_CONNECTIONS => match accepted {
                Ok((stream, _)) => _ = connections.spawn(serve_connection(reader.clone(), stream, stopped.clone())),
                // Out of file descriptors, most likely: spinning would not bring them back.
                Err(_) => sleep(ACCEPT_RETRY_DELAY).await,
            }
        }
    }
    drop((socket, serving));
    connections.join_all().await;
}

async fn serve_connection(reader: Arc<Reader>, stream: TcpStream, mut stopped: watch::Receiver<()>) {
    let (Ok(peer), Ok(own)) = (stream.peer_addr(), stream.local_addr()) else { return };
    let admission = calls::check_user(&reader, peer, own);
    let Ok(Ok(stream)) = timeout(PROOF_TIMEOUT, reader.config.security.accept_http2(stream)).await else {
        return;
    };
    let (checks, proof) = (HealthChecks::new(), Arc::new(Mutex::new(String::new())));
    let service = service_fn(|request: hyper::Request<_>| {
        let (reader, admission, checks, proof) =
            (reader.clone(), admission.clone(), checks.clone(), proof.clone());
        async move {
            let token = calls::token_in(request.headers());
            let permission = match admission {
                Ok(()) => reader.admission.check(token).await,
                refusal => refusal,
            };
            if permission.is_ok() {
                token.clone_into(&mut proof.lock());
            }
            // Only callers without a token take turns.
            let checks = if permission.is_ok() { HealthChecks::new() } else { checks };
            Ok::<_, Infallible>(calls::answer(&reader, request, permission, checks).await)
        }
    });
    let lapse = async {
        loop {
            sleep(PROOF_TIMEOUT).await;
            let token = proof.lock().clone();
            if admission.is_err() || reader.admission.check(&token).await.is_err() {
                break;
            }
        }
    };
    let mut http = http2::Builder::new(TokioExecutor::new());
    http.timer(TokioTimer::new())
        .keep_alive_interval(KEEPALIVE)
        .max_concurrent_streams(MAX_CALLS_PER_CONNECTION)
        .max_pending_accept_reset_streams(MAX_UNREAD_CANCELLED_CALLS);
    let mut connection = pin!(http.serve_connection(TokioIo::new(stream), service));
    tokio::select! {
        _ = &mut connection => return,
        _ = stopped.changed() => {}
        () = lapse => {}
    }
    connection.as_mut().graceful_shutdown();
    let _ = timeout(CLOSING_TIMEOUT, connection).await;
}
