//! Sends every kind of message past [`Permit::check`] with every kind of token. A kind that is not listed here fails.

use std::collections::BTreeSet;
use std::fmt::Debug;

use embank_rows::{Basis, Format, Init, Optimizer as Rule, RowId, TableId, TableSpec};
use embank_wire::Access::{Operator, Owner, Reader, Worker};
use embank_wire::control::{Call, ServerCall};
use embank_wire::transfer::TransferRequest;
use embank_wire::{
    Access, Attempt, Catalog, Contents, Denial, Grant, Message, Permit, Push, PushedRow, PushedRowsBuilder,
    Reach, Read, Request, RequestBody, Role, Shape, TableInfo, TokenId, WantedRowsBuilder, frame,
};
use serde::de::{DeserializeOwned, Deserializer, Error as _, Visitor, value};

const SPEC: TableSpec = TableSpec::new(1, Rule::Sgd { lr: 1.0, weight_decay: 0.0 }, Init::Zeros);

/// The least access with which each kind may be sent.
type Needs = [(Access, &'static str)];

const ROLES: &Needs =
    &[(Reader, "Worker Counter"), (Worker, "Saver"), (Owner, "Operator"), (Operator, "Node")];
const CALLS: &Needs = &[
    (Reader, "Watch OpenTable FindTable ListTables AllTables Status Workers Grant"),
    (Worker, "Catalog SetSpec SetSpecialIds CannotReach"),
    (Owner, "DropTable ReplaceCatalog ProveOperator"),
    (Operator, "Drain Forget AcceptLoss RewriteMap Init SetThirdHolder Revoke LimitBytes"),
];
/// `Transfer` needs what its request does.
const SERVER_CALLS: &Needs = &[
    (Reader, "TableStats IsHeld Holders Marks Tables Footprints"),
    (Worker, "Fence Draw IsTrained CountSteps Cut KeepCut Transfer"),
    (Owner, "Delete BeginDelete AwaitCatalog"),
];
const TRANSFERS: &Needs = &[
    (Worker, "CheckLocation Begin Save Verify Fetch KeepAlive End"),
    (Owner, "Take Restore Load Resume"),
    (Operator, "RetiredUndo"),
];

/// The names of an enum's variants, as serde has them.
fn kinds<T: DeserializeOwned>() -> &'static [&'static str] {
    struct Names<'a>(&'a mut &'static [&'static str]);
    impl<'de> Deserializer<'de> for Names<'_> {
        type Error = value::Error;
        fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Self::Error> {
            unreachable!("it is an enum")
        }
        fn deserialize_enum<V: Visitor<'de>>(
            self,
            _: &str,
            names: &'static [&'static str],
            _: V,
        ) -> Result<V::Value, Self::Error> {
            *self.0 = names;
            Err(Self::Error::custom("only the names are wanted"))
        }
        serde::forward_to_deserialize_any! {
            bool i8 i16 i32 i64 u8 u16 u32 u64 f32 f64 char str string bytes byte_buf option unit unit_struct
            newtype_struct seq tuple tuple_struct map struct identifier ignored_any
        }
    }
    let mut names: &[&str] = &[];
    let _ = T::deserialize(Names(&mut names));
    names
}

/// Messages of one kind, decoded from zeros and ones. So many have lists of one item, which name the table 1.
fn samples<T: DeserializeOwned>(kind: usize) -> Vec<T> {
    let sample = |seed: u64| {
        let bit = |i: u64| u8::from(embank_rows::mix(seed << 8 | i) % 8 < seed % 9);
        let bytes = Vec::from_iter([kind as u8].into_iter().chain((0..100).map(bit)));
        (1..bytes.len()).find_map(|length| frame::deserialize(&bytes[..length]).ok())
    };
    (0..400).filter_map(sample).collect()
}

/// Every sample of every kind, with the access that `needs` gives for it.
fn all<T: DeserializeOwned>(needs: &Needs) -> Vec<(T, Access)> {
    let listed = BTreeSet::from_iter(needs.iter().flat_map(|it| it.1.split(' ')));
    assert_eq!(listed, kinds::<T>().iter().copied().collect(), "say above who may send each kind");
    let mut found = Vec::new();
    for (number, kind) in kinds::<T>().iter().enumerate() {
        let access = needs.iter().find(|it| it.1.split(' ').any(|it| it == *kind)).unwrap().0;
        let samples = samples::<T>(number);
        assert!(!samples.is_empty() || kind.starts_with("Retired"), "no {kind} could be made");
        found.extend(samples.into_iter().map(|it| (it, access)));
    }
    found
}

/// That of a team which owns `exp` and reads `prod`, in one of those.
fn team(namespace: &str) -> Permit {
    let (owns, reads) = (vec!["exp".parse().unwrap()], vec!["prod".parse().unwrap()]);
    Permit::granted(Grant { id: TokenId { expires: 0, nonce: 0 }, owns, reads }, namespace.parse().unwrap())
}

/// When the table 1 is at `path`.
fn reach(permit: &Permit, path: &str) -> Reach {
    let tables = vec![TableInfo::new(TableId(1), path.into(), SPEC)];
    permit.reach(&Catalog { tables, last_table: TableId(u32::MAX), ..Catalog::default() })
}

struct Tokens {
    owner: (Permit, Reach),
    stranger: (Permit, Reach),
    reader: (Permit, Reach),
}

impl Tokens {
    fn new() -> Self {
        let with = |namespace, path| (team(namespace), reach(&team(namespace), path));
        Self { owner: with("exp", "exp/t"), stranger: with("exp", "prod/t"), reader: with("prod", "prod/t") }
    }

    /// It must be refused to all who have less than it `needs`, and to a stranger if it `names_table` 1.
    fn try_all(&self, message: Message<'_>, needs: Access, names_table: bool) {
        let forbids = |(permit, reach): &(Permit, Reach)| {
            matches!(permit.check(message, reach), Err(Denial::Forbidden(_)))
        };
        for access in [Reader, Worker, Operator] {
            let plain = (Permit::plain(access, Default::default()), Reach::default());
            assert_eq!(forbids(&plain), access < needs, "{access:?} sent {message:?}");
        }
        let moves_shards = matches!(message, Message::Call(Call::CannotReach { .. }));
        assert_eq!(forbids(&self.owner), needs == Operator || moves_shards, "its owner sent {message:?}");
        assert_eq!(forbids(&self.reader), needs > Reader, "a team that reads it sent {message:?}");
        assert!(forbids(&self.stranger) || !names_table, "another team sent {message:?}");
    }
}

fn names_table(message: &impl Debug) -> bool {
    format!("{message:?}").replace("from: TableId(1)", "").contains("TableId(1)")
}

#[test]
fn every_call_is_refused_to_whoever_may_not_make_it() {
    let tokens = Tokens::new();
    for (role, needs) in all::<Role>(ROLES) {
        tokens.try_all(Message::Hello(role), needs, false);
        assert!(team("other").check(Message::Hello(role), &Reach::default()).is_err());
    }
    for (call, needs) in all::<Call>(CALLS) {
        // A coordinator puts those tables among the namespace's own, which its own test covers.
        let is_merged = matches!(call, Call::ReplaceCatalog(_));
        tokens.try_all(Message::Call(&call), needs, names_table(&call) && !is_merged);
    }
    for (call, needs) in all::<ServerCall>(SERVER_CALLS) {
        if !matches!(call, ServerCall::Transfer { .. }) {
            tokens.try_all(Message::ServerCall(&call), needs, names_table(&call));
        }
    }
    for (transfer, needs) in all::<TransferRequest>(TRANSFERS) {
        let call = ServerCall::Transfer { cluster: Default::default(), shard: Default::default(), transfer };
        tokens.try_all(Message::ServerCall(&call), needs, names_table(&call));
    }
    tokens.try_all(Message::Lookup, Reader, false);
    assert!(team("other").check(Message::Lookup, &Reach::default()).is_err());
}

#[test]
fn every_request_is_refused_to_whoever_may_not_make_it() {
    let (mut pushed, mut wanted) = (PushedRowsBuilder::default(), WantedRowsBuilder::default());
    pushed.begin_block(Shape::of(Format::Compact, &SPEC), Contents::OwnRates, 1, &Basis::default());
    pushed.begin_table(TableId(1), 0.1, 0);
    pushed.add(PushedRow { id: RowId(7), updates: 1, occurrences: 1 }, &[0.0], 0);
    wanted.begin_block(Shape::of(Format::Compact, &SPEC));
    wanted.add_id(TableId(1), RowId(7));
    let (push, read) = (
        Push { rows: pushed.finish(), ..Push::default() },
        Read { rows: wanted.finish(), ..Read::default() },
    );

    let tokens = Tokens::new();
    assert_eq!(kinds::<RequestBody>(), ["Open", "Push", "Close", "Read"], "try each kind below");
    for (body, needs, names_table) in [
        (RequestBody::Open(Default::default()), Worker, false),
        (RequestBody::Close(Default::default()), Worker, false),
        (RequestBody::Push(push, Attempt::default()), Worker, true),
        (RequestBody::Read(Read { writer: Some(Default::default()), ..read.clone() }), Worker, true),
        (RequestBody::Read(read), Reader, true),
    ] {
        let (shard, cluster, history, seen, tables, heard) = Default::default();
        let mut request = Request { shard, cluster, history, body, seen, tables, heard };
        tokens.try_all(Message::Request(&request), needs, names_table);
        request.tables.ids = [TableId(1)].into_iter().collect();
        tokens.try_all(Message::Request(&request), needs, true);
    }
}
