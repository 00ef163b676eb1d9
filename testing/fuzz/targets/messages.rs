//! Every frame but a worker's requests and replies: it is refused, or decodes to something that encodes stably.
#![no_main]

#[allow(dead_code)]
#[path = "../../../crates/node/src/messages.rs"]
mod between_nodes;

use embank_wire::control::{Answer, Call, ServerAnswer, ServerCall};
use embank_wire::frame::{self, Header, MAX_BODY_BYTES};
use embank_wire::{Hello, Welcome};
use serde::Serialize;
use serde::de::DeserializeOwned;

const KINDS: [fn(&[u8]); 13] = [
    open::<Hello>,
    open::<Welcome>,
    open::<Call>,
    open::<Answer>,
    open::<ServerCall>,
    open::<ServerAnswer>,
    open::<embank_wire::activity::WorkerReport>,
    open::<embank_replica::PeerMessage>,
    open::<embank_shard::LogEntry>,
    open::<between_nodes::Join>,
    open::<between_nodes::ServerMessage>,
    // These carry the cluster's map, which is stored in the same encoding.
    open::<between_nodes::CoordinatorMessage>,
    open::<between_nodes::PeerHello>,
];

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    if let Some((&kind, frame)) = data.split_first() {
        KINDS[usize::from(kind) % KINDS.len()](frame);
    }
});

fn open<T: Serialize + DeserializeOwned>(frame: &[u8]) {
    let Some((header, body)) = frame.split_first_chunk() else { return };
    let body = &bytes::Bytes::copy_from_slice(body);
    // A connection decodes without copying, which must come to the same.
    assert_eq!(frame::deserialize_shared::<T>(body).is_ok(), frame::deserialize::<T>(body).is_ok());
    assert!(frame::read_message::<T>(body).is_ok() || frame::deserialize::<T>(body).is_err());
    let one_by_one = frame::read_messages::<T>(body).and_then(|items| items.collect::<Result<Vec<_>, _>>());
    assert_eq!(one_by_one.is_ok(), frame::read_message::<Vec<T>>(body).is_ok());
    let Ok(value) = Header::parse(header, MAX_BODY_BYTES).and_then(|header| header.open::<T>(body)) else {
        return;
    };
    let (mut once, mut twice) = (Vec::new(), Vec::new());
    frame::serialize(&value, &mut once);
    frame::serialize(&frame::deserialize::<T>(&once).unwrap(), &mut twice);
    assert_eq!(once, twice);
}
