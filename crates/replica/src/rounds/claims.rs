//! Whether the hosts of a synchronous round agree on the generations of the tables that it trains.
//!
//! A synchronous job begins when its last host does, and that host may have loaded the table. So until a host has
//! trained under its number, it only *proposes* it. A round is refused until all proposals equal the highest number in
//! it, and its hosts send their parts again. A *settled* number never rises, so no old gradient gets past a load.

use std::collections::BTreeSet;

use embank_planted::planted;
use embank_rows::TableId;
use embank_wire::{Catalog, Claim, PerTable, Rates, TableSet};

use super::open_round::StagedPart;

/// The job's generation of each table that is being trained, where a host that has not settled on one has yet to take it.
///
/// So a synchronous job begins to train a table when its last host comes, which may have loaded the table first.
pub(crate) fn unagreed(parts: &[StagedPart], rates: &Rates, catalog: &Catalog) -> Vec<(TableId, Claim)> {
    planted!(Bug::RoundMixesGenerations, return Vec::new());
    let mut distinct: Vec<&PerTable<Claim>> = parts.iter().map(|part| &part.claims).collect();
    distinct.dedup();
    let is_open = |claim: Claim| matches!(claim, Claim::Idle(_) | Claim::Proposed(_));
    let mut unsettled = TableSet::default();
    for claims in distinct.iter().filter(|claims| claims.values().any(is_open)) {
        let own = claims.zip(&TableSet::all(()), |claim, ()| is_open(claim).then_some(()));
        unsettled = unsettled.zip(&own, |_, _| Some(()));
    }
    if unsettled.is_empty() {
        return Vec::new();
    }
    let with_rates = unsettled.zip(rates, |unsettled, rate| rate.and(unsettled));
    let mut trained = BTreeSet::from_iter(catalog.tables_in(&with_rates).map(|(table, ())| table.id));
    let with_rows = parts.iter().flat_map(|part| part.push.rows.runs()).map(|run| run.table);
    trained.extend(with_rows.filter(|&table| unsettled.contains(table)));
    let unagreed = |table| {
        let claims = || distinct.iter().map(move |claims| claims.get(table)).filter(|&it| it != Claim::None);
        let agreed = Claim::Proposed(claims().filter_map(Claim::generation).max()?);
        claims().any(|claim| claim.merge(agreed) != claim).then_some((table, agreed))
    };
    trained.into_iter().filter_map(unagreed).collect()
}
