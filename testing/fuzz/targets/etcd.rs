//! Whatever etcd answers, a coordinator does not crash, and keeps to its cluster's newest map.
#![no_main]

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use base64::prelude::{BASE64_STANDARD, Engine};
use embank_fuzz::values;
use embank_node::fuzzing::MapInEtcd;
use embank_placement::{ClusterMap, ClusterSettings, Incarnation, MapChange, Member};
use embank_wire::{ClusterId, ServerId, frame};
use serde_json::json;

#[derive(serde::Deserialize)]
enum Reply {
    /// A status, counted from 200, and a body.
    Raw(u8, Vec<u8>),
    /// A success, with this as the stored value.
    Value(Vec<u8>),
    /// The same with a sound map, but for some bytes that are replaced and some that follow. Raw bytes would hardly
    /// get past its encodings.
    Map { changes: Vec<(u8, u8)>, more: Vec<u8> },
    /// The same with a change to that map, which is then asked for as its base.
    Change { changes: Vec<(u8, u8)>, more: Vec<u8> },
}

/// One body that serves as the answer to a login, a read and a swap.
fn success(revision: usize, value: &[u8]) -> (u16, Vec<u8>) {
    let (revision, value) = (revision.to_string(), BASE64_STANDARD.encode(value));
    let kvs = json!([{"mod_revision": revision, "value": value}]);
    let body = json!({"token": "t", "succeeded": true, "header": {"revision": revision}, "kvs": kvs});
    (200, body.to_string().into())
}

/// Of a cluster that has been created. A blank map rightly gives way to any other.
fn first_map() -> ClusterMap {
    let mut map = ClusterMap::new(ClusterId(1), ClusterSettings::new(2, 2));
    map.shards[0].form(Member { server: ServerId(1), incarnation: Incarnation(1) }, None);
    map
}

fn stored_map(changes: &[(u8, u8)], more: &[u8]) -> Vec<u8> {
    #[derive(serde::Serialize)]
    struct Stored(ClusterMap, ServerId);
    stored(b"embank map 2\n", &Stored(first_map(), ServerId(2)), changes, more)
}

fn stored_change(changes: &[(u8, u8)], more: &[u8]) -> Vec<u8> {
    #[derive(serde::Serialize)]
    struct Stored(u32, MapChange, ServerId);
    let mut next = ClusterMap { revision: 2, ..first_map() };
    next.shards.swap(0, 1);
    next.catalog.tables.push(embank_fuzz::catalog().tables.remove(0));
    let change = MapChange::between(&first_map(), &next).unwrap();
    stored(b"embank map change 1\n", &Stored(0, change, ServerId(2)), changes, more)
}

fn stored(magic: &[u8], value: &impl serde::Serialize, changes: &[(u8, u8)], more: &[u8]) -> Vec<u8> {
    let mut body = Vec::new();
    frame::serialize(value, &mut body);
    let length = body.len();
    changes.iter().for_each(|&(at, byte)| body[usize::from(at) % length] = byte);
    [magic, &[0; 4], &body, more].concat()
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let Some((actions, data)) = data.split_first_chunk::<4>() else { return };
    let replies = Arc::new(Mutex::new(VecDeque::new()));
    let waiting = replies.clone();
    // Once it has nothing else to say, etcd holds the map that the coordinator began with.
    let etcd =
        move || waiting.lock().unwrap().pop_front().unwrap_or_else(|| success(1, &stored_map(&[], &[])));
    let mut store = MapInEtcd::open(etcd).unwrap();
    replies.lock().unwrap().extend(values(data).zip(2..).map(|(reply, revision)| match reply {
        Reply::Raw(status, body) => (200 + 2 * u16::from(status), body),
        Reply::Value(value) => success(revision, &value),
        Reply::Map { changes, more } => success(revision, &stored_map(&changes, &more)),
        Reply::Change { changes, more } => success(revision, &stored_change(&changes, &more)),
    }));
    let mut revision = 0;
    for &action in actions {
        let map = store.act(action);
        assert!(map.cluster == ClusterId(1) && map.revision >= revision);
        revision = map.revision;
        if map.is_blank() {
            return;
        }
    }
});
