//! Two releases understand each other: what the encoding skips, what it refuses, and that it is protobuf.

use std::collections::BTreeMap;
use std::fmt::Debug;

use bytes::Bytes;
use embank_rows::{Format, Init, Optimizer, RowId, ShardId, TableId, TableSpec};
use embank_wire::control::Call;
use embank_wire::{
    Catalog, ClusterId, History, HostEnd, LogIndex, MAX_TABLES_NAMED, Malformed, Read, ReadKind, Request,
    RequestBody, RequestId, Requests, ServerEnd, TableSet, WantedRowsBuilder, frame,
};
use proptest::prelude::*;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

fn encoded(value: &impl Serialize) -> Bytes {
    let mut bytes = Vec::new();
    frame::serialize(value, &mut bytes);
    bytes.into()
}

/// `body` with a field of each kind added at the end of every message in it.
fn with_unknown_fields(mut body: &[u8]) -> Bytes {
    use prost::encoding::{WireType, bytes, decode_key, encode_key, fixed32, fixed64, skip_field, uint64};
    let mut unknown = Vec::new();
    encode_key(90, WireType::StartGroup, &mut unknown);
    uint64::encode(1, &u64::MAX, &mut unknown);
    encode_key(90, WireType::EndGroup, &mut unknown);
    bytes::encode(91, &vec![12; 200], &mut unknown);
    fixed32::encode(92, &12, &mut unknown);
    fixed64::encode(93, &12, &mut unknown);

    let mut out = Vec::new();
    while !body.is_empty() {
        let field = body;
        match decode_key(&mut body).unwrap() {
            (_, WireType::StartGroup) => {}
            (_, WireType::EndGroup) => out.extend(&unknown),
            (number, kind) => skip_field(kind, number, &mut body, Default::default()).unwrap(),
        }
        out.extend(&field[..field.len() - body.len()]);
    }
    [out, unknown].concat().into()
}

#[test]
fn a_newer_workers_requests_are_understood_but_nothing_that_is_stored_may_lose_a_field() {
    let mut rows = WantedRowsBuilder::default();
    rows.begin_block(embank_wire::Shape { format: Format::Int8, dim: 4, state_floats: 0 });
    rows.add_id(TableId(1), RowId(7));
    let (id, kind) = (RequestId(5), ReadKind::Free { steps_ahead: 0 });
    let read = Read { id, confirm: true, kind, rows: rows.finish(), ..Read::default() };
    let requests = [RequestBody::Read(read), RequestBody::Open(RequestId(0))]
        .map(|body| Request::new(ShardId(3), ClusterId(9), History(0), body));
    let mut sent = frame::Outgoing::default();
    HostEnd::new(0).write(&requests, &mut sent).unwrap();
    let newer = with_unknown_fields(&Vec::from_iter(sent.parts().flatten().copied())[frame::HEADER_BYTES..]);
    let (mut end, mut frame) = (ServerEnd::default(), Requests::new(&newer).unwrap());
    assert_eq!(Vec::from_iter(std::iter::from_fn(|| end.next(&mut frame).unwrap())), requests);
    let newer = with_unknown_fields(&encoded(&requests.to_vec()));
    assert_eq!(frame::deserialize::<Vec<Request>>(&newer), Err(Malformed::Newer));

    let call = Call::ReplaceCatalog(Catalog { revision: 1, ..Catalog::default() });
    assert_eq!(frame::read_message::<Call>(&with_unknown_fields(&encoded(&call))), Err(Malformed::Newer));
}

#[test]
fn appended_fields_of_calls_pushes_and_refusals_keep_their_bytes() {
    fn pinned<T: Debug + PartialEq + Serialize + DeserializeOwned>(value: T) -> String {
        let hex = encoded(&value).iter().map(|byte| format!("{byte:02x}")).collect();
        survives(value);
        hex
    }
    let spec = TableSpec::new(2, Optimizer::sgd(0.5), Init::Zeros);
    let open =
        |must_exist| Call::OpenTable { name: "t".into(), spec, staleness: None, retention: None, must_exist };
    assert_eq!(
        [pinned(open(false)), pinned(open(true))],
        ["0b130a0174130802130b0d0000003f0c1414140c", "0b130a0174130802130b0d0000003f0c14142801140c",]
    );
}

#[test]
fn a_request_that_names_tables_without_end_is_refused_while_it_is_read() {
    let decoded = |tables| {
        let unheard = TableSet::from_iter((0..tables as u32).map(|it| TableId(2 * it)));
        frame::read_message::<Read>(&encoded(&Read { unheard, ..Read::default() }))
    };
    assert_eq!(decoded(MAX_TABLES_NAMED).unwrap().unheard.runs().len(), MAX_TABLES_NAMED);
    assert!(decoded(MAX_TABLES_NAMED + 1).is_err());
}

#[test]
fn a_new_field_is_zero_in_old_data_and_troubles_no_old_reader_until_it_is_used() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Old {
        Plain,
        Rows { count: u32 },
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum New {
        Plain,
        Rows { count: u32, expiry: (f32, Option<u64>, Vec<String>, Format) },
        Admit(u32),
        Sweep,
    }
    let rows = |seconds| New::Rows { count: 4, expiry: (0.0, seconds, Vec::new(), Format::F32) };
    assert_eq!(frame::deserialize(&encoded(&Old::Rows { count: 4 })), Ok(rows(None)));
    assert_eq!(frame::deserialize(&encoded(&rows(None))), Ok(Old::Rows { count: 4 }));
    assert_eq!(frame::read_message(&encoded(&rows(Some(0)))), Ok(Old::Rows { count: 4 }));
    assert_eq!(frame::deserialize::<Old>(&encoded(&rows(Some(0)))), Err(Malformed::Newer));
    for variant in [New::Admit(0), New::Sweep] {
        assert_eq!(frame::read_message::<Old>(&encoded(&variant)), Err(Malformed::Newer));
    }
}

/// One type that both encoders know.
#[derive(Clone, PartialEq, prost::Message, Serialize, Deserialize)]
struct Both {
    #[prost(uint64, tag = 1)]
    count: u64,
    #[prost(sint32, tag = 2)]
    offset: i32,
    #[prost(float, tag = 3)]
    rate: f32,
    #[prost(double, optional, tag = 4)]
    cost: Option<f64>,
    #[prost(string, repeated, tag = 5)]
    names: Vec<String>,
    #[prost(bytes = "bytes", tag = 6)]
    rows: Bytes,
    #[prost(group, repeated, tag = 7)]
    parts: Vec<Both>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Shape {
    Unit,
    Newtype(Option<Option<u8>>),
    Tuple(bool, ()),
    Struct { lists: Vec<Vec<Option<i64>>>, map: BTreeMap<u8, Option<char>> },
}

fn survives<T: Debug + PartialEq + Serialize + DeserializeOwned>(value: T) {
    assert_eq!(frame::deserialize(&encoded(&value)), Ok(value));
}

proptest! {
    #[test]
    fn the_bytes_are_those_of_a_protobuf_library(
        (count, offset, rate) in (prop_oneof![Just(0), any::<u64>()], -2..2, prop_oneof![Just(0.0), 1.0f32..9.0]),
        cost in prop::option::of(prop_oneof![Just(0.0), 1.0..9.0]),
        names in prop::collection::vec(".{0,2}", 0..3),
        rows in prop::collection::vec(any::<u8>(), 0..200),
    ) {
        let part = Both { count, offset, rate, cost, names, rows: rows.into(), parts: Vec::new() };
        let value = vec![Both { parts: vec![Both::default(), part.clone()], ..part }];
        let mut expected = Vec::new();
        prost::encoding::group::encode_repeated(1, &value, &mut expected);
        prop_assert_eq!(encoded(&value), expected);
        survives(value);
    }

    #[test]
    fn zeroes_are_told_from_nothing_at_every_depth(
        option in prop::option::of(prop::option::of(0..2u8)),
        lists in prop::collection::vec(prop::collection::vec(prop::option::of(-1..2i64), 0..3), 0..3),
        map in prop::collection::btree_map(0..3u8, prop::option::of(prop::char::range('\0', '\u{1}')), 0..3),
    ) {
        survives(option);
        survives((Some(lists.clone()), Some(()), Some(Shape::Unit), Shape::Unit, option));
        survives([Shape::Unit, Shape::Newtype(option), Shape::Tuple(false, ()), Shape::Struct { lists, map }]);
    }

    #[test]
    fn a_body_that_is_cut_short_is_refused(cut in any::<prop::sample::Index>()) {
        let body = encoded(&(7, Shape::Struct { lists: vec![vec![Some(300)]], map: [(1, Some('x'))].into() }));
        prop_assert!(frame::deserialize::<(i32, Shape)>(&body[..1 + cut.index(body.len() - 1)]).is_err());
    }
}

#[test]
fn the_fingerprints_of_tables_keep_their_values_and_their_bytes() {
    use embank_wire::control::{DeletionId, DeletionTicket, ServerCall};
    use embank_wire::{Fingerprint, TableInfo};
    let hex = |bytes: &[u8]| String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")));
    let (cluster, shard, history, fingerprint) = (ClusterId(9), ShardId(3), History(0), Fingerprint(7));
    let ticket = DeletionTicket { id: DeletionId(4), history, position: LogIndex(0) };
    let (table, ids, abandoned) = (TableId(1), Vec::new(), Vec::new());
    let delete = ServerCall::Delete { cluster, shard, table, ids, ticket, abandoned, fingerprint };
    assert_eq!(hex(&encoded(&delete)), "0b1b0809100318012b08042c38071c0c");
    survives(delete);

    // A worker and a server each work these out, so two releases must agree on them.
    let spec = TableSpec::new(2, Optimizer::sgd(0.5), Init::Zeros);
    let info = TableInfo {
        id: table,
        name: "t".into(),
        spec,
        staleness: Default::default(),
        revision: 1,
        loading: false,
        retention: Default::default(),
        is_imported: false,
        starts_with_short_leases: false,
        inherits: None,
        salt: None,
        closed_by: 0,
        cursor_id: None,
        branch_history: None,
        heartbeats: 0,
        imported_over: None,
        is_operators: None,
        num_embeddings: None,
        padding: None,
    };
    assert_eq!(info.fingerprint(), Fingerprint(3_973_549_179));
    assert_eq!(
        Fingerprint::of([u32::MAX, 3].map(|it| Some(Fingerprint(it))).into_iter()),
        Some(Fingerprint(2))
    );
}
