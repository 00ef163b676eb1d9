//! What may be logged. A bad entry would reach every replica, so this is the last place to stop it.

use embank_planted::planted;
use embank_rows::{Format, RowId, ShardSalt, TableId, Version, check_lr};
use embank_store::RowStore;
use embank_wire::transfer::ResumedTable;
use embank_wire::{
    Full, History, Landmark, LogIndex, MAX_ROWS_BYTES, Part, Push, Rates, Refusal, RemovalCause, TableInfo,
};

use crate::apply::entry::LogEntry;
use crate::apply::rates;
use crate::persist::block::RowBlock;
use crate::shard::Shard;
use crate::table::ShardTable;

impl Shard {
    /// Refuses a request that belongs to another history than the shard's.
    pub fn check_history(&self, history: History) -> Result<(), Refusal> {
        match history.cmp(&self.catalog.history) {
            std::cmp::Ordering::Less => Err(Refusal::HistoryChanged),
            std::cmp::Ordering::Equal => Ok(()),
            std::cmp::Ordering::Greater => Err(Refusal::Busy),
        }
    }

    /// The last entry that was applied.
    pub fn landmark(&self) -> Landmark {
        let (history, position) = (self.catalog.history, self.applied());
        let checksums = self.trail.checksums(position);
        let known =
            self.lineage().mark_at(position).map(|mark| Landmark { history, position, mark, checksums });
        known.unwrap_or_default()
    }

    /// Refuses a worker that has `seen` an entry which this log lacks. If that is beyond the end, it may be a later
    /// primary's, unless this one `is_current`.
    pub fn check_seen(&self, seen: Landmark, is_current: bool) -> Result<(), Refusal> {
        let is_other =
            self.lineage().contradicts(seen) || self.trail.contradicts(seen.position, seen.checksums);
        match seen.position > self.applied() || is_other {
            false => Ok(()),
            true if is_current || seen.position <= self.applied() => Err(Refusal::GoneBack),
            true => Err(Refusal::Busy),
        }
    }

    /// Whether the entry that a worker has `seen` is known to be in this log. [`Self::check_seen`] also passes one that is
    /// too old to tell.
    pub fn vouches_for(&self, seen: Landmark) -> bool {
        planted!(Bug::VouchesBlindly, return true);
        seen.position == LogIndex(0) || self.trail.confirms(seen.position, seen.checksums)
    }

    /// Says whether `entry` may be logged. Sequence numbers are the caller's to check, since it knows what is not
    /// yet applied.
    pub fn check(&self, entry: &LogEntry) -> Result<(), Refusal> {
        match entry {
            LogEntry::Epoch
            | LogEntry::Mark(_)
            | LogEntry::Catalog(_)
            | LogEntry::CatalogChange(_)
            | LogEntry::Close { .. }
            | LogEntry::RefuseRound { .. }
            | LogEntry::Silence { .. }
            | LogEntry::ForgetCandidates { .. }
            | LogEntry::Tick { .. } => Ok(()),
            LogEntry::Open => self.writers.check_capacity(),
            LogEntry::Push(_) | LogEntry::Round(_) if self.is_throttled() => Err(Refusal::Busy),
            LogEntry::Push(push) => self.check_push(push),
            LogEntry::Round(round) => {
                check_rates(&round.rates)?;
                round.window.iter().try_for_each(|it| self.check_moves(&it.moves))?;
                round.pushes.iter().try_for_each(|it| self.check_push(it))
            }
            LogEntry::Resume(tables) => tables.iter().try_for_each(|it| self.check_resumed(it)),
            LogEntry::Load { table, rows } => self.check_load(*table, rows),
            LogEntry::Remove { table, cause: RemovalCause::Undone, .. } => {
                self.listed(table.owner(), true).map(drop)
            }
            LogEntry::Remove { table, .. } => self.check_removal(*table),
            LogEntry::Delete(deletion) => self.check_deletion(deletion),
            LogEntry::ShortenLeases(table) => self.table(*table).map(drop),
            LogEntry::CountSteps { tables, .. } | LogEntry::Supersede { tables, .. } => {
                tables.iter().try_for_each(|&it| self.listed(it, false).map(drop))
            }
            LogEntry::Fence(fence) => self.check_fence(fence),
            LogEntry::EarlierPush(_)
            | LogEntry::EarlierRound(_)
            | LogEntry::RetiredFence(_)
            | LogEntry::RetiredGiveUp(_)
            | LogEntry::RetiredShutOut(_) => Err(invalid("only earlier formats have such an entry")),
        }
    }

    /// Says whether `push` may be applied, or with a tag, be part of a round.
    pub fn check_push(&self, push: &Push) -> Result<(), Refusal> {
        push.rows.check(|run| {
            let table = self.table(run.table)?;
            self.check_ids(table, table.salt, run.ids()).map(|()| &table.spec)
        })?;
        let Some(tag) = &push.tag else { return Ok(()) };
        if tag.host >= tag.hosts {
            return Err(invalid(format_args!(
                "there is no host {} in a job of {} hosts, which are numbered from 0",
                tag.host, tag.hosts
            )));
        }
        if !push.rows.blocks().all(|block| block.has_only_gradients()) {
            return Err(invalid("a round takes only plain gradients"));
        }
        if tag.forecast.is_some() && (tag.part != Part::Last || tag.is_continued) {
            return Err(invalid("only a last part has a forecast"));
        }
        if tag.is_continued && tag.part == Part::First {
            return Err(invalid("a first part is never continued"));
        }
        match (tag.part.stride(), &tag.window) {
            (Some(_), _) if tag.is_skipped => return Err(invalid("a window is never skipped")),
            (Some(stride), Some(window)) if !tag.is_continued => {
                window.check(stride)?;
                self.check_moves(&window.moves)?;
            }
            (Some(_), None) if tag.is_continued => {}
            (None, None) => {}
            _ => {
                return Err(invalid("the final push of a window's part has its nominees, and no other does"));
            }
        }
        check_rates(&tag.rates)
    }

    /// A table that is in use.
    #[inline]
    pub(crate) fn table(&self, id: TableId) -> Result<&ShardTable, Refusal> {
        planted!(Bug::TwinServesOldId, let id = crate::planted_bugs::successor(self, id));
        match self.tables.get(&id) {
            Some(table) if !table.is_loading && !id.is_candidates() => Ok(table),
            _ => self.listed(id, false).map(|_| &self.tables[&id]),
        }
    }

    /// The catalog's word on a table that must be `loading`, or must not.
    pub(crate) fn listed(&self, id: TableId, loading: bool) -> Result<&TableInfo, Refusal> {
        planted!(Bug::ReadsHalfLoadedTwin, let loading = loading || crate::planted_bugs::is_hidden(self, id));
        match self.catalog.table(id) {
            Some(listed) if listed.loading == loading => Ok(listed),
            Some(_) if loading => Err(invalid("the table is no longer being loaded")),
            Some(listed) if listed.is_closed() => Err(Refusal::Closed),
            None if id <= self.catalog.last_table => Err(Refusal::Dropped(id)),
            _ => Err(Refusal::Busy),
        }
    }

    pub(crate) fn check_removal(&self, id: TableId) -> Result<(), Refusal> {
        let next = self.table(id.owner())?.push_stats.version_bound.next_era();
        next.map(drop)
            .ok_or_else(|| invalid("the table has used up its versions, so no more rows can be removed"))
    }

    fn check_resumed(&self, resumed: &ResumedTable) -> Result<(), Refusal> {
        self.listed(resumed.table, true)?;
        rates::check(&resumed.history).map_err(invalid)
    }

    fn check_load(&self, id: TableId, block: &RowBlock) -> Result<(), Refusal> {
        planted!(Bug::LateLoadReachesNextTwin, let id = crate::planted_bugs::next_twin(self, id));
        let salt = self.listed(id.owner(), true)?.shard_salt();
        let table = self.tables.get(&id).ok_or_else(|| invalid("the table counts no candidates"))?;
        let floats = table.spec.row_floats();
        let rows = block.rows(floats).map_err(invalid)?;
        if block.bytes() > MAX_ROWS_BYTES {
            return Err(invalid("the block is too large"));
        }
        if let Some(row) = rows.clone().find(|row| {
            Version(0) == { row.header.version } || !Format::F32.is_within(row.floats, floats, f32::MAX)
        }) {
            return Err(invalid(format_args!("row {} has no version, or a value that is not finite", {
                row.header.id
            })));
        }
        self.check_ids(table, salt, rows.map(|row| row.header.id))
    }

    #[inline]
    fn check_ids(
        &self,
        table: &ShardTable,
        salt: ShardSalt,
        mut ids: impl Iterator<Item = RowId>,
    ) -> Result<(), Refusal> {
        if table.row_count() >= RowStore::MAX_ROWS {
            return Err(Refusal::Full(Full::Rows));
        }
        match ids.find(|id| id.shard(salt, self.config.shards) != self.config.shard) {
            Some(id) => Err(invalid(format_args!("row {id} belongs to another shard"))),
            None => Ok(()),
        }
    }
}

fn check_rates(rates: &Rates) -> Result<(), Refusal> {
    rates.runs().try_for_each(|(_, rate)| check_lr(rate)).map_err(invalid)
}

pub(crate) fn invalid(why: impl ToString) -> Refusal {
    Refusal::Invalid(why.to_string())
}
