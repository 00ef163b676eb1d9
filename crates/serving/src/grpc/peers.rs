//! The reader of another part: which versions it holds, and calls on it.

use std::sync::Arc;
use std::time::Duration;

use embank_link::Security;
use embank_wire::{Error, Result};
use hyper::http::uri::PathAndQuery;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use prost::Message;
use tonic::client::Grpc;
use tonic::metadata::MetadataMap;
use tonic::transport::{Channel, Endpoint};
use tonic::{Request, Status};
use tonic_prost::ProstCodec;

use super::calls::{DENSE, MAX_ANSWER_BYTES};
use super::messages::{InferRequest, InferResponse, ModelMetadata, ModelName};
use crate::TablePart;

/// Marks a call as another reader's, which is about this reader's own part alone. A lookup has its version's id in it.
pub(super) const FORWARDED: &str = "embank-forwarded";

const WATCH_INTERVAL: Duration = Duration::from_millis(100);
/// A peer that has not answered a ping or a dial in this time is taken for dead, and the calls on it fail.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
const PING_INTERVAL: Duration = Duration::from_millis(500);
/// Large frames and windows let an answer cross in a few system calls.
const FRAME_BYTES: u32 = 1 << 20;

pub(super) struct Peer {
    pub part: TablePart,
    pub address: String,
    channel: Channel,
    headers: MetadataMap,
    versions: Mutex<Vec<u64>>,
}

impl Peer {
    pub fn start(part: TablePart, address: &str, security: &Security) -> Result<Arc<Self>> {
        let mut headers = MetadataMap::new();
        if let Some(token) = security.weakest_token() {
            let unfit =
                |_| Error::Invalid("the token must be printable ASCII, as it goes in a header".into());
            headers.insert("authorization", format!("Bearer {}", token.0).parse().map_err(unfit)?);
        }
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
        let peer =
            Arc::new(Self { part, address: address.into(), channel, headers, versions: Mutex::default() });
        tokio::spawn(peer.clone().watch());
        Ok(peer)
    }

    /// The versions that it held a moment ago, oldest first. There are none if it did not answer.
    pub fn versions(&self) -> Vec<u64> {
        self.versions.lock().clone()
    }

    /// Asks for rows of its own part, from the version with this `id`.
    pub async fn infer(&self, request: InferRequest, id: u64) -> Result<InferResponse, Status> {
        self.call("/inference.GRPCInferenceService/ModelInfer", request, id).await
    }

    async fn watch(self: Arc<Self>) {
        loop {
            let model = ModelName { name: DENSE.into(), version: String::new() };
            let found = self.call("/inference.GRPCInferenceService/ModelMetadata", model, 0).await;
            let ModelMetadata { versions, .. } = found.unwrap_or_default();
            *self.versions.lock() = versions.iter().filter_map(|it| it.parse().ok()).collect();
            tokio::time::sleep(WATCH_INTERVAL).await;
        }
    }

    async fn call<A: Message + Default + 'static>(
        &self,
        path: &'static str,
        question: impl Message + 'static,
        id: u64,
    ) -> Result<A, Status> {
        let mut request = Request::from_parts(self.headers.clone(), Default::default(), question);
        request.metadata_mut().insert(FORWARDED, id.into());
        let mut grpc = Grpc::new(self.channel.clone()).max_decoding_message_size(2 * MAX_ANSWER_BYTES);
        grpc.ready().await.map_err(|why| Status::unavailable(why.to_string()))?;
        Ok(grpc.unary(request, PathAndQuery::from_static(path), ProstCodec::default()).await?.into_inner())
    }
}
