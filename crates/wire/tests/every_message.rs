//! Sends every kind of message past [`Permit::check`] with every kind of token. A kind that is not listed here fails.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fmt::Debug;
use std::iter::{RepeatN, once, repeat_n};

use embank_rows::{Basis, Format, Init, Optimizer as Rule, RowId, TableId, TableSpec};
use embank_wire::Access::{Operator, Owner, Reader, Worker};
use embank_wire::control::{Call, ServerCall};
use embank_wire::transfer::TransferRequest;
use embank_wire::{
    Access, Catalog, Contents, Denial, Grant, Message, Permit, Push, PushAttempt, PushedRow,
    PushedRowsBuilder, Reach, Read, Request, RequestBody, Role, Shape, TableInfo, TokenId, WantedRowsBuilder,
};
use serde::de::value::{self, MapDeserializer, SeqDeserializer};
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, IntoDeserializer, VariantAccess, Visitor,
};

const SPEC: TableSpec = TableSpec::new(1, Rule::Sgd { lr: 1.0, weight_decay: 0.0 }, Init::Zeros);

/// The least access with which each kind may be sent.
type Needs = [(Access, &'static str)];

const ROLES: &Needs =
    &[(Reader, "Worker Counter"), (Worker, "Saver"), (Owner, "Operator"), (Operator, "Node")];
const CALLS: &Needs = &[
    (Reader, "Watch OpenTable FindTable ListTables AllTables Status Workers Grant"),
    (Worker, "Revocations Catalog SetSpec SetSpecialIds CannotReach"),
    (Owner, "RevokeAgain DropTable ReplaceCatalog ProveOperator"),
    (Operator, "Drain Forget AcceptLoss RewriteMap Init SetThirdHolder Revoke LimitBytes"),
];
/// `Transfer` needs what its request does.
const SERVER_CALLS: &Needs = &[
    (Reader, "TableStats IsHeld Holders Marks Tables Footprints Run"),
    (Worker, "Fence Draw IsTrained Supersede Cut KeepCut Transfer"),
    (Owner, "Delete BeginDelete AwaitCatalog"),
];
const TRANSFERS: &Needs =
    &[(Worker, "CheckLocation Begin Save Verify Fetch KeepAlive End"), (Owner, "Take Restore Load Resume")];

/// Makes a value in which every number is 1 and every list has one item. So it names the table 1 wherever it can.
#[derive(Clone, Copy, Default)]
struct Ones<'a> {
    /// Of the outermost enum, and where to leave the names of all.
    variant: Option<(u32, &'a Cell<&'static [&'static str]>)>,
}

macro_rules! visit {
    ($($method:ident($($argument:ty),*) => |$visitor:ident| $body:expr;)*) => {$(
        fn $method<V: Visitor<'de>>(self, $(_: $argument,)* $visitor: V) -> Result<V::Value, value::Error> {
            $body
        }
    )*};
}

fn items(count: usize) -> SeqDeserializer<RepeatN<Ones<'static>>, value::Error> {
    SeqDeserializer::new(repeat_n(Ones::default(), count))
}

impl<'de> Deserializer<'de> for Ones<'_> {
    type Error = value::Error;

    serde::forward_to_deserialize_any! { i8 i16 i32 i64 u8 u16 u32 u64 f32 f64 char identifier ignored_any }
    visit! {
        deserialize_any() => |it| it.visit_u8(1);
        deserialize_bool() => |it| it.visit_bool(true);
        deserialize_str() => |it| it.visit_str("a");
        deserialize_string() => |it| it.visit_str("a");
        deserialize_bytes() => |it| it.visit_borrowed_bytes(&[]);
        deserialize_byte_buf() => |it| it.visit_borrowed_bytes(&[]);
        deserialize_option() => |it| it.visit_some(Ones::default());
        deserialize_unit() => |it| it.visit_unit();
        deserialize_unit_struct(&str) => |it| it.visit_unit();
        deserialize_newtype_struct(&str) => |it| it.visit_newtype_struct(Ones::default());
        deserialize_seq() => |it| it.visit_seq(items(1));
        deserialize_tuple(usize) => |it| it.visit_seq(items(usize::MAX));
        deserialize_tuple_struct(&str, usize) => |it| it.visit_seq(items(usize::MAX));
        deserialize_struct(&str, &[&str]) => |it| it.visit_seq(items(usize::MAX));
        deserialize_map() => |it| it.visit_map(MapDeserializer::new(once((Ones::default(), Ones::default()))));
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, value::Error> {
        self.variant.inspect(|it| it.1.set(names));
        visitor.visit_enum(self)
    }
}

impl IntoDeserializer<'_> for Ones<'_> {
    type Deserializer = Self;

    fn into_deserializer(self) -> Self {
        self
    }
}

impl<'de> EnumAccess<'de> for Ones<'_> {
    type Error = value::Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), value::Error> {
        Ok((seed.deserialize(self.variant.map_or(0, |it| it.0).into_deserializer())?, self))
    }
}

impl<'de> VariantAccess<'de> for Ones<'_> {
    type Error = value::Error;

    visit! {
        tuple_variant(usize) => |it| it.visit_seq(items(usize::MAX));
        struct_variant(&[&str]) => |it| it.visit_seq(items(usize::MAX));
    }

    fn unit_variant(self) -> Result<(), value::Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, value::Error> {
        seed.deserialize(Ones::default())
    }
}

/// The names of an enum's variants.
fn kinds<T: DeserializeOwned>() -> &'static [&'static str] {
    let names = Cell::default();
    let _ = T::deserialize(Ones { variant: Some((0, &names)) });
    names.get()
}

/// One of every kind that can still be sent, with the access that `needs` gives for it.
fn all<T: DeserializeOwned>(needs: &Needs) -> Vec<(T, Access)> {
    let listed = BTreeMap::from_iter(needs.iter().flat_map(|it| it.1.split(' ').map(|kind| (kind, it.0))));
    let make = |(number, kind): (u32, &&str)| {
        let access = *listed.get(kind).unwrap_or_else(|| panic!("say above who may send {kind}"));
        (T::deserialize(Ones { variant: Some((number, &Cell::default())) }).expect(kind), access)
    };
    (0..).zip(kinds::<T>()).filter(|it| !it.1.starts_with("Retired")).map(make).collect()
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
        assert_eq!(forbids(&self.owner), needs == Operator, "its owner sent {message:?}");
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
        // A coordinator lets it replace only the namespace's own tables.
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
        (RequestBody::Push(push, PushAttempt::default()), Worker, true),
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
