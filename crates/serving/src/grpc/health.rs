//! The calls that need no token. Anybody can make them, so each connection gets little memory for them.

use std::future::ready;
use std::sync::Arc;

use http_body_util::Limited;
use hyper::body::Incoming;
use hyper::{Request, Response};
use tokio::sync::Semaphore;
use tonic::Status;
use tonic::body::Body;
use tonic::server::Grpc;
use tonic_prost::ProstCodec;

use super::calls::holding;
use super::messages::Verdict;

/// Such a request has no more than the name of a service.
const MAX_REQUEST_BYTES: usize = 512;
const MAX_CHECKS_AT_ONCE: usize = 8;

/// One connection's health checks.
#[derive(Clone)]
pub(super) struct HealthChecks(Arc<Semaphore>);

impl HealthChecks {
    pub fn new() -> Self {
        Self(Arc::new(Semaphore::new(MAX_CHECKS_AT_ONCE)))
    }

    /// Answers one with this `value`.
    pub async fn answer(self, request: Request<Incoming>, value: u32) -> Response<Body> {
        let Ok(room) = self.0.try_acquire_owned() else {
            let why = format!("without a token, a connection may have {MAX_CHECKS_AT_ONCE} checks under way");
            return Status::resource_exhausted(why).into_http();
        };
        let service =
            tower::service_fn(|_: tonic::Request<()>| ready(Ok(tonic::Response::new(Verdict { value }))));
        let request = Request::new(Limited::new(request.into_body(), MAX_REQUEST_BYTES));
        let mut grpc = Grpc::new(ProstCodec::default()).max_decoding_message_size(MAX_REQUEST_BYTES);
        holding(room.into(), grpc.unary(service, request).await)
    }
}
