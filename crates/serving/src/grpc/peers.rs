//! The reader of another part: which versions it holds, and calls on it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use embank_link::Security;
use embank_wire::{Error, Result};
use hyper::http::uri::PathAndQuery;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use prost::Message;
use tokio::sync::Semaphore;
use tonic::client::Grpc;
use tonic::metadata::MetadataMap;
use tonic::transport::{Channel, Endpoint};
use tonic::{Request, Status};
use tonic_prost::ProstCodec;

use super::calls::{DENSE, MAX_ANSWER_BYTES};
use super::messages::{InferRequest, InferResponse, ModelMetadata, ModelName};
use crate::TablePart;
use crate::versions::VersionKey;

/// Marks a call as another reader's, which is about this reader's own part alone. A lookup has its version's id in it.
pub(super) const FORWARDED: &str = "embank-forwarded";

const WATCH_INTERVAL: Duration = Duration::from_millis(100);
/// A peer that has not answered a ping or a dial in this time is taken for dead, and the calls on it fail.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
const PING_INTERVAL: Duration = Duration::from_millis(500);
/// Large frames and windows let an answer cross in a few system calls.
const FRAME_BYTES: u32 = 1 << 20;

/// A peer that is paused or restarted is likely to need the versions that it had, so they stay for this long.
const RETURN_TIMEOUT: Duration = Duration::from_secs(60);
/// It leaves room on the connection for the watch.
const MAX_LOOKUPS: usize = 1000;

/// What a peer has said of itself.
#[derive(Clone, Default)]
pub(super) struct Standing {
    /// Oldest first.
    pub held: Vec<VersionKey>,
    pub loading: Option<VersionKey>,
    /// Whether its last attempt to load one has failed.
    pub is_stuck: bool,
}

pub(super) struct Peer {
    pub part: TablePart,
    pub address: String,
    channel: Channel,
    security: Security,
    standing: Mutex<Standing>,
    last_held: Mutex<(Vec<VersionKey>, Instant)>,
    lookups: Arc<Semaphore>,
}

impl Peer {
    pub fn start(part: TablePart, address: &str, security: &Security) -> Result<Arc<Self>> {
        headers_of(security)?;
        let target = Arc::new((address.to_owned(), security.clone()));
        let dial = tower::service_fn(move |_| {
            let target = target.clone();
            async move { target.1.connect_http2(&target.0).await.map(TokioIo::new) }
        });
        let channel = Endpoint::from_shared(format!("http://{address}"))
            .map_err(|_| Error::Invalid(format!("{address:?} is not an address")))?
            .connect_timeout(SILENCE_TIMEOUT)
            .http2_keep_alive_interval(PING_INTERVAL)
            .keep_alive_timeout(SILENCE_TIMEOUT)
            .max_frame_size(FRAME_BYTES)
            .initial_stream_window_size(4 * FRAME_BYTES)
            .initial_connection_window_size(16 * FRAME_BYTES)
            .connect_with_connector_lazy(dial);
        let peer = Arc::new(Self {
            part,
            address: address.into(),
            channel,
            security: security.clone(),
            standing: Mutex::default(),
            last_held: Mutex::new((Vec::new(), Instant::now())),
            lookups: Arc::new(Semaphore::new(MAX_LOOKUPS)),
        });
        tokio::spawn(peer.clone().watch());
        Ok(peer)
    }

    /// As of a moment ago. It is empty if the peer did not answer.
    pub fn standing(&self) -> Standing {
        self.standing.lock().clone()
    }

    pub fn is_stuck(&self) -> bool {
        self.standing.lock().is_stuck
    }

    /// The versions that it holds, or held when it last had any.
    pub fn recently_held(&self) -> Vec<VersionKey> {
        let (held, at) = &*self.last_held.lock();
        if at.elapsed() < RETURN_TIMEOUT { held.clone() } else { Vec::new() }
    }

    /// Asks for rows of its own part, from the version with this `id`.
    ///
    /// A call that has left is never cancelled. HTTP/2 takes many cancellations for abuse, and closes the connection,
    /// which all callers share.
    pub async fn infer(self: Arc<Self>, request: InferRequest, id: u64) -> Result<InferResponse, Status> {
        let turn = self.lookups.clone().acquire_owned().await;
        let call = async move {
            let _turn = turn;
            self.call("/inference.GRPCInferenceService/ModelInfer", request, id).await
        };
        tokio::spawn(call).await.map_err(|_| Status::unavailable("the reader is stopping"))?
    }

    async fn watch(self: Arc<Self>) {
        loop {
            let model = ModelName { name: DENSE.into(), version: String::new() };
            let found = self.call("/inference.GRPCInferenceService/ModelMetadata", model, 0).await;
            let ModelMetadata { versions, ids, loading, loading_id, is_stuck, .. } =
                found.unwrap_or_default();
            let held = Vec::from_iter(versions.iter().filter_map(|it| it.parse().ok()).zip(ids));
            if !held.is_empty() {
                *self.last_held.lock() = (held.clone(), Instant::now());
            }
            *self.standing.lock() = Standing { held, loading: loading.zip(loading_id), is_stuck };
            tokio::time::sleep(WATCH_INTERVAL).await;
        }
    }

    async fn call<A: Message + Default + 'static>(
        &self,
        path: &'static str,
        question: impl Message + 'static,
        id: u64,
    ) -> Result<A, Status> {
        let headers = headers_of(&self.security).map_err(|why| Status::unavailable(why.to_string()))?;
        let mut request = Request::from_parts(headers, Default::default(), question);
        request.metadata_mut().insert(FORWARDED, id.into());
        let mut grpc = Grpc::new(self.channel.clone()).max_decoding_message_size(2 * MAX_ANSWER_BYTES);
        grpc.ready().await.map_err(|why| Status::unavailable(why.to_string()))?;
        Ok(grpc.unary(request, PathAndQuery::from_static(path), ProstCodec::default()).await?.into_inner())
    }
}

/// For each call, since the token may have been changed.
fn headers_of(security: &Security) -> Result<MetadataMap> {
    let mut headers = MetadataMap::new();
    if let Some(token) = security.weakest_token() {
        let unfit = |_| Error::Invalid("the token must be printable ASCII, as it goes in a header".into());
        headers.insert("authorization", format!("Bearer {}", token.0).parse().map_err(unfit)?);
    }
    Ok(headers)
}
