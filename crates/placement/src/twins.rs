//! How the store holds a hidden table that is to replace a live one: as what differs between the two.
//!
//! An import or a restore lists every table twice for a while, and the store has no room for two catalogs of the largest size.

use std::collections::BTreeMap;

use embank_rows::{ShardSalt, TableId, TableSpec};
use embank_wire::{Catalog, Retention, Staleness, TableInfo};
use serde::{Deserialize, Serialize};

/// A hidden table, by way of the live one whose name it begins with. Settings that are absent are that one's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Twin {
    id: TableId,
    of: TableId,
    /// Empty if it is that of the twin before, as it is for all but the first of one restore.
    rest_of_name: String,
    revision: u64,
    is_imported: bool,
    starts_with_short_leases: bool,
    spec: Option<TableSpec>,
    staleness: Option<Staleness>,
    retention: Option<Retention>,
    salt: Option<ShardSalt>,
    heartbeats: u64,
    #[serde(default)]
    padding: Option<u64>,
    #[serde(default)]
    is_operators: Option<bool>,
    #[serde(default)]
    num_embeddings: Option<u64>,
}

impl Twin {
    /// Takes the twins out of `catalog`.
    pub fn take_from(catalog: &mut Catalog) -> Vec<Twin> {
        if !catalog.tables.iter().any(|table| table.loading) {
            return Vec::new();
        }
        let live = catalog.tables.iter().filter(|table| !table.is_hidden());
        let live = BTreeMap::from_iter(live.map(|table| (table.name.as_str(), table)));
        let mut last_rest = String::new();
        let twin = |table: &TableInfo| {
            let TableInfo {
                id,
                ref name,
                spec,
                staleness,
                revision,
                loading,
                retention,
                is_imported,
                starts_with_short_leases,
                inherits: None,
                salt,
                closed_by: 0,
                cursor_id: None,
                branch_history: None,
                heartbeats,
                imported_over: None,
                is_operators,
                padding,
                num_embeddings,
            } = *table
            else {
                return None;
            };
            let (stem, rest) = name.split_at(name.find(' ').filter(|_| loading)?);
            let of = live.get(stem)?;
            let is_repeated = std::mem::replace(&mut last_rest, rest.to_owned()) == rest;
            Some(Twin {
                id,
                of: of.id,
                rest_of_name: if is_repeated { String::new() } else { rest.to_owned() },
                revision,
                is_imported,
                starts_with_short_leases,
                spec: unless_same(spec, of.spec),
                staleness: unless_same(staleness, of.staleness),
                retention: unless_same(retention, of.retention),
                salt,
                heartbeats,
                padding,
                num_embeddings,
                is_operators,
            })
        };
        let twins = Vec::from_iter(catalog.tables.iter().filter_map(twin));
        catalog.tables.retain(|table| twins.binary_search_by_key(&table.id, |twin| twin.id).is_err());
        twins
    }

    /// Undoes [`Self::take_from`]. Returns `None` if the two do not belong together.
    pub fn put_back(twins: Vec<Twin>, catalog: &mut Catalog) -> Option<()> {
        let mut rest_of_name = String::new();
        let table = |twin: Twin| {
            if !twin.rest_of_name.is_empty() {
                rest_of_name = twin.rest_of_name;
            }
            let of = catalog.table(twin.of).filter(|_| catalog.table(twin.id).is_none())?;
            Some(TableInfo {
                id: twin.id,
                name: of.name.clone() + &rest_of_name,
                spec: twin.spec.unwrap_or(of.spec),
                staleness: twin.staleness.unwrap_or(of.staleness),
                revision: twin.revision,
                loading: true,
                retention: twin.retention.unwrap_or(of.retention),
                is_imported: twin.is_imported,
                starts_with_short_leases: twin.starts_with_short_leases,
                inherits: None,
                salt: twin.salt,
                closed_by: 0,
                cursor_id: None,
                branch_history: None,
                heartbeats: twin.heartbeats,
                imported_over: None,
                is_operators: twin.is_operators,
                padding: twin.padding,
                num_embeddings: twin.num_embeddings,
            })
        };
        let tables = twins.into_iter().map(table).collect::<Option<Vec<_>>>()?;
        catalog.tables.extend(tables);
        catalog.tables.sort_by_key(|table| table.id);
        Some(())
    }
}

/// Compares bytes, since floats that are equal may differ in them.
fn unless_same<T: Serialize>(value: T, other: T) -> Option<T> {
    (stored(&value) != stored(&other)).then_some(value)
}

pub(crate) fn stored(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    embank_wire::frame::serialize(value, &mut bytes);
    bytes
}
