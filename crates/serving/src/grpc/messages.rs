//! The messages of the Open Inference Protocol, with only the fields that are used here. Their numbers are the protocol's.

use std::collections::BTreeMap;

use bytes::Bytes;
use prost::Message;

/// Whether the server is live or ready, or a model is. As a number, it is also the answer of gRPC's own health check.
#[derive(Message)]
pub struct Verdict {
    #[prost(uint32, tag = "1")]
    pub value: u32,
}

/// The question about a model's readiness or its metadata. Those about the server have no fields.
#[derive(Message)]
pub struct ModelName {
    #[prost(string, tag = "1")]
    pub name: String,
    #[prost(string, tag = "2")]
    pub version: String,
}

#[derive(Message)]
pub struct ServerMetadata {
    #[prost(string, tag = "1")]
    pub name: String,
    #[prost(string, tag = "2")]
    pub version: String,
}

#[derive(Message)]
pub struct ModelMetadata {
    #[prost(string, tag = "1")]
    pub name: String,
    #[prost(string, repeated, tag = "2")]
    pub versions: Vec<String>,
    #[prost(string, tag = "3")]
    pub platform: String,
    #[prost(message, repeated, tag = "4")]
    pub inputs: Vec<Tensor>,
    #[prost(message, repeated, tag = "5")]
    pub outputs: Vec<Tensor>,
    /// This and the rest are not in the protocol, and only other readers get them. See `Standing` in `peers.rs`.
    #[prost(fixed64, repeated, tag = "100")]
    pub ids: Vec<u64>,
    #[prost(uint64, optional, tag = "101")]
    pub loading: Option<u64>,
    #[prost(fixed64, optional, tag = "102")]
    pub loading_id: Option<u64>,
    #[prost(bool, tag = "103")]
    pub is_stuck: bool,
}

#[derive(Message)]
pub struct InferRequest {
    #[prost(string, tag = "1")]
    pub model: String,
    #[prost(string, tag = "2")]
    pub version: String,
    #[prost(string, tag = "3")]
    pub id: String,
    #[prost(message, repeated, tag = "5")]
    pub inputs: Vec<Tensor>,
    #[prost(message, repeated, tag = "6")]
    pub outputs: Vec<WantedOutput>,
    /// Either none, or the little-endian elements of each input.
    #[prost(bytes = "bytes", repeated, tag = "7")]
    pub raw_inputs: Vec<Bytes>,
}

#[derive(Message)]
pub struct InferResponse {
    #[prost(string, tag = "1")]
    pub model: String,
    #[prost(string, tag = "2")]
    pub version: String,
    #[prost(string, tag = "3")]
    pub id: String,
    #[prost(btree_map = "string, message", tag = "4")]
    pub parameters: BTreeMap<String, Parameter>,
    #[prost(message, repeated, tag = "5")]
    pub outputs: Vec<Tensor>,
    #[prost(bytes = "bytes", repeated, tag = "6")]
    pub raw_outputs: Vec<Bytes>,
}

/// An input, an output, or the description of one.
#[derive(Message)]
pub struct Tensor {
    #[prost(string, tag = "1")]
    pub name: String,
    #[prost(string, tag = "2")]
    pub datatype: String,
    #[prost(int64, repeated, tag = "3")]
    pub shape: Vec<i64>,
    #[prost(message, optional, boxed, tag = "5")]
    pub contents: Option<Box<Integers>>,
}

impl Tensor {
    pub fn new(name: &str, datatype: &str, shape: impl IntoIterator<Item = i64>) -> Self {
        Self { name: name.into(), datatype: datatype.into(), shape: Vec::from_iter(shape), contents: None }
    }
}

/// An input's elements, if they are not sent raw.
#[derive(Message)]
pub struct Integers {
    #[prost(int32, repeated, tag = "2")]
    pub int32: Vec<i32>,
    #[prost(int64, repeated, tag = "3")]
    pub int64: Vec<i64>,
    #[prost(uint32, repeated, tag = "4")]
    pub uint32: Vec<u32>,
    #[prost(uint64, repeated, tag = "5")]
    pub uint64: Vec<u64>,
}

#[derive(Message)]
pub struct WantedOutput {
    #[prost(string, tag = "1")]
    pub name: String,
    #[prost(btree_map = "string, message", tag = "2")]
    pub parameters: BTreeMap<String, Parameter>,
}

#[derive(Message, PartialEq)]
pub struct Parameter {
    #[prost(int64, optional, tag = "2")]
    pub int64: Option<i64>,
    #[prost(string, optional, tag = "3")]
    pub string: Option<String>,
}
