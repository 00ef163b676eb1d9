//! Answers each call of the protocol, and chooses the version that it is about.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use embank_wire::Error;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::header::AUTHORIZATION;
use hyper::{HeaderMap, Request, Response};
use prost::Message;
use tokio::sync::OwnedSemaphorePermit;
use tonic::body::Body;
use tonic::server::Grpc;
use tonic::{Code, Status};
use tonic_prost::ProstCodec;

use super::health::HealthChecks;
use super::messages::{
    InferRequest, InferResponse, ModelMetadata, ModelName, Parameter, ServerMetadata, Tensor, Verdict,
};
use super::peers::FORWARDED;
use super::{Reader, inputs, lookup};
use crate::{DenseTensor, HeldVersion, Table};

pub(super) const ROWS: &str = "rows";
pub(super) const DENSE: &str = "dense";

const MAX_REQUEST_BYTES: usize = 4 << 20;
pub(super) const MAX_ANSWER_BYTES: usize = 1 << 30;
/// Calls are refused while answers of this size together are being made, or wait for their callers to take them.
pub(super) const ANSWER_ROOM_BYTES: usize = 2 * MAX_ANSWER_BYTES;

/// A caller may know of a version a moment before its readers hold it. It waits this long for one that is later than theirs.
const VERSION_TIMEOUT: Duration = Duration::from_secs(2);
const VERSION_POLL_INTERVAL: Duration = Duration::from_millis(5);

pub(super) fn check_user(reader: &Reader, peer: SocketAddr, own: SocketAddr) -> Result<(), Status> {
    match reader.config.security.admits_user(peer, own) {
        true => Ok(()),
        false => Err(Status::unauthenticated(
            "a reader with no token admits only the user who started it: to share it, start it with \
             EMBANK_TOKEN set, or with EMBANK_INSECURE=true",
        )),
    }
}

pub(super) fn token_in(headers: &HeaderMap) -> &str {
    let given = headers.get(AUTHORIZATION).and_then(|it| it.to_str().ok()?.split_once(' '));
    given.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer")).map_or("", |(_, token)| token.trim())
}

pub(super) async fn answer(
    reader: &Reader,
    request: Request<Incoming>,
    permission: Result<(), Status>,
    checks: HealthChecks,
) -> Response<Body> {
    let forwarded = request.headers().get(FORWARDED).and_then(|it| it.to_str().ok()?.parse().ok());
    let (call, uri) = (&Call { reader, forwarded, room: OnceLock::new() }, request.uri().clone());
    let is_ready = || !reader.versions.held().is_empty();
    let verdict = |value: u32| std::future::ready(Ok(Verdict { value }));
    let response = match (uri.path().trim_start_matches("/inference.GRPCInferenceService/"), permission) {
        ("/grpc.health.v1.Health/Check", _) => checks.answer(request, if is_ready() { 1 } else { 2 }).await,
        ("ServerLive", _) => checks.answer(request, 1).await,
        ("ServerReady", _) => checks.answer(request, is_ready().into()).await,
        (_, Err(refusal)) => refusal.into_http(),
        ("ServerMetadata", _) => {
            let describe = async |()| {
                Ok(ServerMetadata { name: "embank".into(), version: env!("CARGO_PKG_VERSION").into() })
            };
            unary(request, describe).await
        }
        ("ModelReady", _) => unary(request, |model| verdict(call.is_ready(&model).into())).await,
        ("ModelMetadata", _) => unary(request, |model| std::future::ready(call.describe(model))).await,
        ("ModelInfer", _) => unary(request, |request| call.infer_and_count(request)).await,
        (other, _) => {
            Status::unimplemented(format!("{other:.200} is not a call of the Open Inference Protocol"))
                .into_http()
        }
    };
    let Some(room) = call.room.get().cloned() else { return response };
    holding(room, response)
}

/// Has `response` keep its `room` until it has been sent.
pub(super) fn holding(room: Arc<OwnedSemaphorePermit>, response: Response<Body>) -> Response<Body> {
    let with_room = move |bytes| Bytes::from_owner(Unsent { bytes, _room: room.clone() });
    response.map(|body| Body::new(body.map_frame(move |frame| frame.map_data(&with_room))))
}

pub(super) fn status_of(error: Error) -> Status {
    match error {
        Error::Invalid(why) => Status::invalid_argument(why),
        other => Status::not_found(other.to_string()),
    }
}

async fn unary<
    Q: Message + Default + 'static,
    A: Message + 'static,
    F: Future<Output = Result<A, Status>>,
>(
    request: Request<Incoming>,
    answer: impl Fn(Q) -> F,
) -> Response<Body> {
    let service = tower::service_fn(|request: tonic::Request<Q>| {
        let answer = answer(request.into_inner());
        async { answer.await.map(tonic::Response::new) }
    });
    Grpc::new(ProstCodec::default())
        .max_decoding_message_size(MAX_REQUEST_BYTES)
        .unary(service, request)
        .await
}

/// Part of an answer, which keeps its room until it has been sent.
struct Unsent {
    bytes: Bytes,
    _room: Arc<OwnedSemaphorePermit>,
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

struct Call<'a> {
    reader: &'a Reader,
    /// See [`FORWARDED`].
    forwarded: Option<u64>,
    room: OnceLock<Arc<OwnedSemaphorePermit>>,
}

impl Call<'_> {
    /// Whether every part has the version.
    fn is_ready(&self, model: &ModelName) -> bool {
        let everywhere = |held: Arc<HeldVersion>| {
            self.reader.peers.iter().all(|it| it.standing().held.contains(&held.key()))
        };
        check_model(&model.name).is_ok() && self.choose(&model.version).is_ok_and(everywhere)
    }

    fn describe(&self, ModelName { name, version }: ModelName) -> Result<ModelMetadata, Status> {
        check_model(&name)?;
        // In this order, a version that comes in meanwhile is in at least one of the two.
        let ((loading, is_stuck), offered) = (self.reader.versions.progress(), self.offered());
        let versions = offered.iter().map(|it| it.version.number.to_string()).collect();
        let metadata =
            ModelMetadata { name: name.clone(), versions, platform: "embank".into(), ..Default::default() };
        if self.forwarded.is_some() {
            let (ids, (loading, loading_id)) =
                (offered.iter().map(|it| it.version.id).collect(), loading.unzip());
            return Ok(ModelMetadata { ids, loading, loading_id, is_stuck, ..metadata });
        }
        let held = self.choose(&version).map_err(for_good)?;
        let tables = |describe: fn(&Table) -> Tensor| held.tables.iter().map(describe).collect();
        let (inputs, outputs) = match &*name {
            ROWS => (
                tables(|it| Tensor::new(it.name(), "INT64", [-1])),
                tables(|it| Tensor::new(it.name(), "FP32", [-1, it.dim() as i64])),
            ),
            _ => (Vec::new(), held.dense.iter().map(describe_dense).collect()),
        };
        Ok(ModelMetadata { inputs, outputs, ..metadata })
    }

    async fn infer_and_count(&self, request: InferRequest) -> Result<InferResponse, Status> {
        let began = Instant::now();
        let outcome = self.infer(request).await;
        if self.forwarded.is_none() {
            let mut calls = self.reader.calls.lock();
            calls.count(outcome.as_ref().map_or_else(Status::code, |_| Code::Ok), began.elapsed());
            let rows = outcome.iter().filter(|it| it.model == ROWS).flat_map(|it| &it.outputs);
            calls.ids += rows
                .map(|it| it.shape.iter().rev().skip(1).fold(1u64, |all, &it| all.wrapping_mul(it as u64)))
                .sum::<u64>();
        }
        outcome
    }

    async fn infer(&self, request: InferRequest) -> Result<InferResponse, Status> {
        check_model(&request.model)?;
        let mut options = request.outputs.iter().flat_map(|output| output.parameters.keys());
        if let Some(name) = options.find(|&it| it == "classification" || it == "shared_memory_region") {
            return Err(Status::invalid_argument(format!("an output's {name} is not supported")));
        }
        let inputs = match &*request.model {
            ROWS => Some(inputs::parse(&request)?),
            _ if request.inputs.is_empty() => None,
            _ => return Err(Status::invalid_argument("the model \"dense\" takes no inputs")),
        };
        let began = Instant::now();
        loop {
            let outcome = self.try_infer(&request, inputs.as_deref()).await;
            let may_pass = outcome.as_ref().is_err_and(|why| {
                why.code() == Code::Aborted
                    || why.code() == Code::NotFound && self.is_newest(&request.version)
            });
            match outcome {
                _ if self.forwarded.is_some() => return outcome,
                _ if may_pass && began.elapsed() < VERSION_TIMEOUT => {
                    tokio::time::sleep(VERSION_POLL_INTERVAL).await
                }
                Err(why) if may_pass => return Err(Status::unavailable(why.message())),
                _ => return outcome,
            }
        }
    }

    /// Whether a caller who asked for the newest version would get no later one. A part that lacks it is then behind.
    fn is_newest(&self, version: &str) -> bool {
        let newest = self.offered().pop().map(|it| it.version.number);
        version.is_empty() || self.choose(version).is_ok_and(|it| Some(it.version.number) >= newest)
    }

    /// With no `inputs`, it gives dense weights.
    async fn try_infer(
        &self,
        request: &InferRequest,
        inputs: Option<&[inputs::Input]>,
    ) -> Result<InferResponse, Status> {
        let held = self.choose(&request.version)?;
        if self.forwarded.is_some_and(|id| id != held.version.id) {
            return Err(Status::failed_precondition(format!(
                "its version {} is another, from {}",
                request.version, self.reader.config.url
            )));
        }
        let (outputs, raw_outputs) = match inputs {
            Some(inputs) => self.rows(&held, inputs).await?,
            None => self.dense(&held, request)?,
        };
        let facts = [
            ("step", held.version.step),
            ("created_ms", Some(held.version.created_ms())),
            ("is_stale", Some(self.reader.is_stale().into())),
        ];
        let parameter = |(name, value): (&str, Option<u64>)| {
            Some((name.into(), Parameter { int64: Some(value? as i64), string: None }))
        };
        let uses = inputs.is_none().then(|| held.uses.clone()).flatten();
        let uses = uses.map(|it| ("uses".into(), Parameter { int64: None, string: Some(it) }));
        Ok(InferResponse {
            model: request.model.clone(),
            version: held.version.number.to_string(),
            id: request.id.clone(),
            parameters: BTreeMap::from_iter(facts.into_iter().filter_map(parameter).chain(uses)),
            outputs,
            raw_outputs,
        })
    }

    async fn rows(
        &self,
        held: &HeldVersion,
        inputs: &[inputs::Input],
    ) -> Result<(Vec<Tensor>, Vec<Bytes>), Status> {
        let tables =
            inputs.iter().map(|input| Table::find(&held.tables, Some(&input.table)).map_err(status_of));
        let tables = tables.collect::<Result<Vec<_>, _>>()?;
        self.take_room(
            inputs.iter().zip(&tables).map(|(input, table)| 4 * input.ids.len() * table.dim()).sum(),
        )?;
        let rows = lookup::look_up(self.reader, held, &tables, inputs, self.forwarded.is_none()).await?;
        let outputs = inputs.iter().zip(tables).map(|(input, table)| {
            Tensor::new(&input.table, "FP32", input.shape.iter().copied().chain([table.dim() as i64]))
        });
        Ok((outputs.collect(), rows))
    }

    fn dense(&self, held: &HeldVersion, request: &InferRequest) -> Result<(Vec<Tensor>, Vec<Bytes>), Status> {
        let named = BTreeSet::from_iter(request.outputs.iter().map(|output| &output.name));
        if let Some(name) = named.iter().find(|&&name| !held.dense.contains_key(name)) {
            return Err(Status::invalid_argument(format!("there is no dense weight \"{name:.200}\"")));
        }
        let wanted = || held.dense.iter().filter(|(name, _)| named.is_empty() || named.contains(name));
        self.take_room(wanted().map(|(_, tensor)| tensor.data.len()).sum())?;
        Ok(wanted().map(|it| (describe_dense(it), it.1.data.clone())).unzip())
    }

    fn take_room(&self, bytes: usize) -> Result<(), Status> {
        if bytes > MAX_ANSWER_BYTES {
            return Err(Status::invalid_argument(format!(
                "the answer would take {bytes} bytes, and the limit is {MAX_ANSWER_BYTES}: ask for less at a time"
            )));
        }
        if self.room.get().is_none() {
            let room = self.reader.answer_room.clone().try_acquire_many_owned(bytes as u32);
            let busy = |_| Status::resource_exhausted("too many large answers are under way: try again");
            let _ = self.room.set(Arc::new(room.map_err(busy)?));
        }
        Ok(())
    }

    /// The versions that callers are told of, oldest first: those that all parts have which have any.
    fn offered(&self) -> Vec<Arc<HeldVersion>> {
        let mut offered = self.reader.versions.held();
        for theirs in
            self.reader.peers.iter().filter(|_| self.forwarded.is_none()).map(|peer| peer.standing().held)
        {
            // What a peer said a moment ago must not leave none to try.
            if offered.iter().any(|it| theirs.contains(&it.key())) {
                offered.retain(|it| theirs.contains(&it.key()));
            }
        }
        offered
    }

    /// The version that a call names, or else the newest on offer. If that may yet come, the error is `Aborted`.
    fn choose(&self, version: &str) -> Result<Arc<HeldVersion>, Status> {
        let loading = || format!("no version of {} has been loaded yet", self.reader.config.url);
        if version.is_empty() {
            return self.offered().pop().ok_or_else(|| Status::aborted(loading()));
        }
        let number: u64 = version
            .parse()
            .map_err(|_| Status::invalid_argument(format!("\"{version:.200}\" is not a version's number")))?;
        let held = self.reader.versions.held();
        if let Some(found) = held.iter().rfind(|it| it.is_called(number)) {
            return Ok(found.clone());
        }
        let numbers = Vec::from_iter(held.iter().map(|it| it.version.number));
        let Some(newest) = held.last().map(|it| &it.version) else {
            return Err(Status::aborted(loading()));
        };
        let is_later = number > newest.number.max(newest.created_ms());
        let may_come = self.reader.versions.pin().map_or(is_later, |pin| pin == number);
        let why = format!(
            "version {number} is not held, but {numbers:?}: take the dense weights of the newest, and name that"
        );
        Err(Status::new(if may_come { Code::Aborted } else { Code::NotFound }, why))
    }
}

/// For a call that does not wait for its version.
fn for_good(why: Status) -> Status {
    if why.code() == Code::Aborted { Status::unavailable(why.message()) } else { why }
}

fn check_model(name: &str) -> Result<(), Status> {
    match name {
        ROWS | DENSE => Ok(()),
        _ => Err(Status::not_found(format!("there is no model \"{name:.200}\", but {ROWS:?} and {DENSE:?}"))),
    }
}

fn describe_dense((name, tensor): (&String, &DenseTensor)) -> Tensor {
    // Both call the others BF16 and BOOL.
    let spelt_out = [("F", "FP"), ("I", "INT"), ("U", "UINT")]
        .iter()
        .find_map(|(short, long)| Some(format!("{long}{}", tensor.dtype.strip_prefix(short)?)));
    Tensor::new(
        name,
        spelt_out.as_ref().unwrap_or(&tensor.dtype),
        tensor.shape.iter().map(|&size| size as i64),
    )
}
