//! Makes a shard's tables match its catalog, and keeps the few facts about all of them that every request needs.

use std::collections::{BTreeMap, BTreeSet};

use embank_rows::{TableId, mix};
use embank_store::ExtentId;
use embank_wire::transfer::RoundHistory;
use embank_wire::{Catalog, CatalogChange, Generation, LogIndex, TableInfo, TableMap, TableSet};

use crate::apply::histories::TableKind;
use crate::retention::admission::CANDIDATES;
use crate::shard::Shard;
use crate::table::ShardTable;
use crate::tables::RestoreRole;

/// It follows from the tables. It is worked out when they change, so that no request has to look at each of them.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct Overview {
    /// See [`Shard::swept_tables`].
    pub swept: Vec<TableId>,
    /// See [`Shard::expiring_tables`].
    pub expiring: Vec<TableId>,
    /// The tables that have a `min_count`.
    pub admitting: TableSet,
    pub ttls_ms: TableMap<u64>,
    pub highest_cutoff: LogIndex,
    /// Unless it is 0.
    pub eviction_cutoffs: TableMap<LogIndex>,
    /// Unless it is 0.
    pub enforced: TableMap<Generation>,
}

impl Overview {
    /// Every table may get a cutoff each second, so this looks at no other.
    pub fn note_cutoff(&mut self, table: TableId, position: LogIndex) {
        if !table.is_candidates() {
            self.highest_cutoff = self.highest_cutoff.max(position);
            if let Err(place) = self.expiring.binary_search(&table) {
                self.expiring.insert(place, table);
            }
        }
    }
}

impl Shard {
    /// Makes the tables match `catalog`, if it is newer than ours.
    pub(crate) fn adopt(&mut self, catalog: &Catalog) {
        self.change_catalog(&CatalogChange::between(&self.catalog, catalog));
    }

    pub(crate) fn change_catalog(&mut self, change: &CatalogChange) {
        if change.from != self.catalog.revision || change.revision <= change.from {
            return;
        }
        if change.history != self.catalog.history {
            self.writers.begin_history(self.applied);
            self.restart_generations();
        }
        if !change.dropped.is_empty() || change.last_table != self.catalog.last_table {
            // A table may have come and gone between two catalogs.
            self.news.drop = self.applied;
        }
        if !change.dropped.is_empty() {
            let damaged = self.damaged_extents();
            let heirs = BTreeMap::from_iter(change.changed.iter().filter_map(|it| self.hand_down_rows(it)));
            let half_loaded = BTreeSet::from_iter(heirs.values().copied());
            self.tables.renumber(|id| match heirs.get(&id.owner()) {
                Some(&heir) => Some(if id.is_candidates() { heir.candidates() } else { heir }),
                None if half_loaded.contains(&id.owner()) => None,
                None => change.dropped.binary_search(&id.owner()).is_err().then_some(id),
            });
            change.dropped.iter().for_each(|&id| _ = self.histories.remove(id));
            self.tier.repairable.extend(&damaged - &self.damaged_extents());
        }
        change.changed.iter().for_each(|listed| self.change_settings(listed));
        if change.last_loss != self.catalog.last_loss {
            // A lost share of a table's moment may have been 0, as release 0.3 gave all of a loaded table's to shard 0.
            for listed in change.changed.iter().filter(|it| self.catalog.table(it.id).is_none()) {
                let table = self.tables.get_mut(&listed.id).expect("a listed table exists");
                table.push_stats.move_moment(mix(change.last_loss.0));
            }
        }
        self.histories.join_equal();
        assert!(change.apply_to(&mut self.catalog), "it is for this revision");
        self.mark_restores();
        self.renew_overview();
    }

    fn mark_restores(&mut self) {
        let twins = self.catalog.tables.iter().filter(|it| it.heartbeats > 0);
        let names = BTreeSet::from_iter(twins.filter_map(|it| it.name.split(' ').next()));
        for listed in &self.catalog.tables {
            let role = match listed.heartbeats {
                0 => names.contains(&*listed.name).then_some(RestoreRole::Replaced),
                _ => Some(RestoreRole::Twin),
            };
            if self.tables[&listed.id].in_restore != role {
                self.tables.get_mut(&listed.id).expect("a listed table exists").in_restore = role;
            }
        }
    }

    fn damaged_extents(&self) -> BTreeSet<ExtentId> {
        self.tables.values().flat_map(|table| table.damaged_extents()).collect()
    }

    /// Gives a table its hidden table of candidates, unless it has one. That then lasts as long as its owner.
    pub(crate) fn add_candidates(&mut self, id: TableId) {
        if let Some(owner) = self.tables.get(&id).filter(|_| !self.tables.contains_key(&id.candidates())) {
            let mut table =
                ShardTable::new(id.candidates(), owner.rows_id.candidates(), CANDIDATES, &self.config);
            (table.staleness, table.retention) = (owner.staleness, owner.retention);
            self.tables.insert(table);
        }
    }

    pub(crate) fn renew_overview(&mut self) {
        self.overview = self.survey();
    }

    pub(crate) fn survey(&self) -> Overview {
        let is_swept = |table: &&ShardTable| {
            (!table.retention.keeps_all() || table.id.is_candidates()) && self.table(table.id.owner()).is_ok()
        };
        let listed = || self.tables.values().filter(|table| !table.id.is_candidates());
        let ttl_ms = |table: &ShardTable| {
            Some(table.retention.time_to_live()?.as_millis().try_into().unwrap_or(u64::MAX))
        };
        let expires =
            |table: &&ShardTable| ttl_ms(table).is_some() || table.push_stats.cutoff.position > LogIndex(0);
        let enforced = listed().map(|table| (table.id, table.push_stats.generations.enforced));
        Overview {
            swept: self.tables.values().filter(is_swept).map(|table| table.id).collect(),
            expiring: listed().filter(expires).map(|table| table.id).collect(),
            admitting: listed()
                .filter(|table| table.retention.has_admission())
                .map(|table| table.id)
                .collect(),
            ttls_ms: listed().filter_map(|table| Some((table.id, ttl_ms(table)?))).collect(),
            highest_cutoff: listed().map(|table| table.push_stats.cutoff.position).max().unwrap_or_default(),
            eviction_cutoffs: listed()
                .map(|table| (table.id, table.push_stats.eviction_cutoff))
                .filter(|&(_, cutoff)| cutoff > LogIndex(0))
                .collect(),
            enforced: enforced.filter(|&(_, enforced)| enforced > Generation(0)).collect(),
        }
    }

    /// Whether a host may have been given leases on a `table` at any time after the entry `since`.
    pub fn has_had_leases(&self, table: &TableInfo, since: LogIndex) -> bool {
        has_leases(table) || self.tables.get(&table.id).is_some_and(|it| it.push_stats.leased_until > since)
    }

    /// The table may be new.
    fn change_settings(&mut self, listed: &TableInfo) {
        let was_in_use = self.listed(listed.id, false).is_ok();
        let was_loading = self.listed(listed.id, true).is_ok();
        if !self.tables.contains_key(&listed.id) {
            self.tables.insert(ShardTable::new(listed.id, listed.rows_id(), listed.spec, &self.config));
        }
        let table = self.tables.get_mut(&listed.id).expect("a listed table exists");
        if was_in_use && table.staleness.longest_lease(&table.spec.optimizer) > 0 && !has_leases(listed) {
            table.push_stats.leased_until = self.applied;
        }
        if table.spec.fixed_part() == listed.spec.fixed_part() {
            table.spec = listed.spec;
        }
        let first =
            || RoundHistory { has_short_leases: listed.starts_with_short_leases, ..Default::default() };
        let history = self.histories.remove(listed.id).unwrap_or_else(first);
        self.histories.set(listed.id, TableKind::new(&listed.staleness, &table.spec.optimizer), history);
        (table.salt, table.revision, table.is_loading) =
            (listed.shard_salt(), listed.revision, listed.loading);
        table.push_stats.news_at = self.applied;
        let stats = &mut table.push_stats;
        stats.is_filled &= listed.loading;
        if was_loading && !stats.rewinds.is_pending() {
            stats.loaded_at = self.applied;
        } else if stats.rewinds.is_pending() && !listed.loading {
            stats.rewinds.end(
                self.applied,
                stats.pauses.time_ms(self.timeline.now_ms()).saturating_add_signed(stats.time_offset_ms),
            );
        }
        if was_in_use && listed.retention.max_rows.is_some() && table.retention.max_rows.is_none() {
            table.push_stats.limited_ms = Some(self.timeline.now_ms());
        }
        if listed.retention.has_admission() {
            if was_in_use && !table.retention.has_admission() {
                // Solo hosts may have stepped their copies of rows that will now not be admitted.
                table.begin_era(self.applied);
            }
            self.add_candidates(listed.id);
        }
        for id in [listed.id, listed.id.candidates()] {
            if let Some(table) = self.tables.get_mut(&id) {
                (table.staleness, table.retention) = (listed.staleness, listed.retention);
            }
        }
        let table = self.tables.get_mut(&listed.id).expect("a listed table exists");
        match table.has_odometer() {
            true => table.push_stats.odometer.count(self.applied, 0),
            false if listed.loading => {}
            false => table.push_stats.odometer = Default::default(),
        }
    }
}

fn has_leases(table: &TableInfo) -> bool {
    table.staleness.longest_lease(&table.spec.optimizer) > 0
}
