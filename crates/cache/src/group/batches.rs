//! One trainer's packs whose rows the lanes hold on to, from a batch's announcement until its step.
//!
//! A call gives only tables and ids, so this is the one place that recognises a batch by them. One that is not recognised
//! is simply a new batch. Calls may group their tables in any way, but a step is cheapest if it has gradients for just
//! what was announced for it.

use std::sync::Arc;

use embank_rows::Batch;

use super::by_table::ByTable;
use super::packer::Packer;
use super::room::{Room, Share};
use crate::arena::PackRows;
use crate::batch::{BatchId, Pack};
use crate::command::Ticket;
use crate::config::{Handle, HostConfig, Mode, Table};

pub(super) struct Batches {
    /// Oldest first.
    known: Vec<Known>,
    /// Without a job there are no step numbers, and a table's batches are taken to be used in order.
    has_job: bool,
    room: Room,
    /// The fetches up to this one may have older rows of a table than the trainer must now be shown.
    outdated_through: ByTable<Ticket>,
}

pub(super) struct Known {
    pub pack: Arc<Pack>,
    /// One for each of its sections.
    uses: Vec<(Stage, Share)>,
    /// How many of those are expected, and how many are not over.
    expected: usize,
    live: usize,
    /// The first of the packs that one call outside a job has made, as for a model that looks one table up twice.
    first_of_call: BatchId,
    /// The step that uses it.
    step: u64,
    /// The step in which it was announced, and that with which the lanes are told of it outside windows, until they have been.
    announce_in: Option<(u64, u64)>,
    /// In windows, whether the lanes were told of it too late for every shard to read its rows at a turn.
    pub is_late: bool,
    /// Where the lanes may put its rows even before the step that precedes their use.
    pub prepared: Option<Arc<PackRows>>,
    /// The fetch that gathers its rows before they are asked for.
    pub early: Option<Ticket>,
    /// How many lookups under way need it.
    pub lookups: u32,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Expected,
    LookedUp,
    Over,
}

/// What the lanes must be told to let go of.
#[derive(Default)]
pub(super) struct Released {
    pub packs: Vec<BatchId>,
    pub fetches: Vec<Ticket>,
}

impl Batches {
    pub fn new(config: &HostConfig) -> Self {
        let (known, outdated_through) = Default::default();
        Self { known, has_job: config.job.is_some(), room: Room::new(config), outdated_through }
    }

    /// Notes the batches that a trainer in `step` will use so many `steps_ahead`, as far as there is time and room for that.
    /// Returns their packs.
    pub fn announce(
        &mut self,
        batches: &[(&Table, &Arc<Batch>)],
        (step, steps_ahead): (u64, u32),
        mode: Mode,
        packer: &mut Packer,
    ) -> Vec<Arc<Pack>> {
        let (used_in, first) = (step + u64::from(steps_ahead), self.known.len());
        if self.has_job && steps_ahead == 0 {
            return Vec::new();
        }
        let mut share = |&(table, batch): &(&Table, &Arc<Batch>)| match mode {
            Mode::Synchronous => self.room.promise(table, batch),
            _ => Some(self.room.take_recent(table, batch)),
        };
        let admitted = Vec::from_iter(batches.iter().filter_map(|it| Some((*it, share(it)?))));
        // Rows are read a step before they are used, unless they have to be exact at once and other hosts change them.
        let lead_of = |table: &Table| {
            if mode == Mode::Solo
                || table.longest_lease > 0
                || (mode == Mode::Synchronous && table.reads_ahead)
            {
                2
            } else {
                1
            }
        };
        for lead in [2, 1] {
            let (own, shares): (Vec<_>, Vec<_>) =
                admitted.iter().filter(|it| lead_of(it.0.0) == lead).copied().unzip();
            let announce_in = self.has_job.then_some((step, step.max(used_in.saturating_sub(lead))));
            self.add(&own, &shares, used_in, announce_in, packer);
        }
        self.known[first..].iter().filter(|it| it.live > 0).map(|it| it.pack.clone()).collect()
    }

    /// Adds batches that a lookup in `step` has and nobody has announced. Returns each one's pack and section.
    ///
    /// A batch that a job looks up again in its step is held already, and leaves no trace. A trainer repeats a lookup when
    /// its rows have grown old, and such timing must not decide which other batches stay.
    pub fn add_looked_up(
        &mut self,
        batches: &[(&Table, &Arc<Batch>)],
        step: u64,
        packer: &mut Packer,
    ) -> Vec<(usize, usize)> {
        let shares = Vec::from_iter(batches.iter().map(|&(table, batch)| {
            let holds =
                |it: &Known| it.step == step && it.find(table.handle, batch, Stage::LookedUp).is_some();
            let is_repeat = self.has_job && self.known.iter().any(holds);
            if is_repeat { Share::None } else { self.room.take_recent(table, batch) }
        }));
        let places = self.add(batches, &shares, step, None, packer);
        for (&(known, section), share) in places.iter().zip(shares) {
            let stage = if share.is_recent() { Stage::LookedUp } else { Stage::Over };
            self.known[known].advance(section, stage, &mut self.room);
        }
        places
    }

    /// Notes that a batch is looked up in `step`, and returns its pack and section if it was expected.
    pub fn look_up(&mut self, table: Handle, batch: &Arc<Batch>, step: u64) -> Option<(usize, usize)> {
        let mut candidates = self
            .known
            .iter()
            .enumerate()
            .filter(|it| it.1.expected > 0 && (!self.has_job || it.1.step == step));
        let found =
            candidates.find_map(|(number, known)| Some((number, known.find(table, batch, Stage::Expected)?)));
        if !self.has_job {
            let skipped = found.map_or(0, |it| it.0);
            for (number, known) in self.known.iter_mut().enumerate() {
                let is_over = |&section: &usize| number < skipped || known.uses[section].0 == Stage::LookedUp;
                if let Some(section) = known.pack.section_of(table).filter(is_over) {
                    known.advance(section, Stage::Over, &mut self.room);
                }
            }
        }
        found.inspect(|&(known, section)| self.known[known].advance(section, Stage::LookedUp, &mut self.room))
    }

    /// Lets a lookup be made again as if for the first time.
    pub fn undo_lookup(&mut self, pack: BatchId, section: usize) {
        if let Some(known) = self.find(pack).filter(|it| it.uses[section].0 == Stage::LookedUp) {
            (known.uses[section].0, known.expected) = (Stage::Expected, known.expected + 1);
        }
    }

    /// Has none of the fetches so far, which end with `last`, serve a table's later lookups.
    pub fn outdate(&mut self, table: Handle, last: Ticket) {
        self.outdated_through[table] = last;
    }

    pub fn is_outdated(&self, table: Handle, fetch: Ticket) -> bool {
        fetch <= self.outdated_through[table]
    }

    /// The packs that were looked up in `step` and that have a gradient for each of their rows, with no table twice.
    /// `unpacked` has each table's gradients' batch, and loses those that these packs have.
    pub fn for_gradients(&self, unpacked: &mut ByTable<Option<Arc<Batch>>>, step: u64) -> Vec<Arc<Pack>> {
        let mut packs = Vec::<Arc<Pack>>::new();
        for known in
            self.known.iter().filter(|it| it.expected < it.live && (!self.has_job || it.step == step))
        {
            let fits =
                known.pack.sections.iter().zip(&known.uses).all(|(section, (stage, _))| {
                    match &unpacked[section.table] {
                        Some(batch) => *stage == Stage::LookedUp && section.is_of(batch),
                        None => {
                            section.batch.distinct().is_empty()
                                && packs.iter().all(|it| it.section_of(section.table).is_none())
                        }
                    }
                });
            if fits && known.pack.rows() > 0 {
                known.pack.sections.iter().for_each(|section| unpacked[section.table] = None);
                packs.push(known.pack.clone());
            }
        }
        packs
    }

    /// Frees the room of the batches of a step that the trainer has handed over. The others may hand it over at any time.
    pub fn note_handover(&mut self, step: u64) {
        for known in self.known.iter_mut().filter(|it| it.step <= step) {
            for (section, (_, share)) in
                known.pack.sections.iter().zip(&mut known.uses).filter(|it| !it.1.1.is_recent())
            {
                self.room.give_back(section.table, share);
            }
        }
    }

    /// Ends the batches of the step of this `number`, which has gradients for the `stepped` tables.
    pub fn finish_step(&mut self, number: u64, stepped: &[Handle], last_fetch: Ticket) {
        if self.has_job {
            for known in self.known.iter_mut().filter(|it| it.step <= number) {
                (0..known.uses.len()).for_each(|section| known.advance(section, Stage::Over, &mut self.room));
            }
            return;
        }
        for &table in stepped {
            self.outdate(table, last_fetch);
            self.end_batches(table, |stage| stage == Stage::LookedUp);
        }
    }

    /// The packs that the lanes are told of with the step of this `number`, each with its own step. All that was announced
    /// for one step goes in as few as can be. In windows, the lanes need them at least `lead` steps before their use.
    pub fn take_announced(&mut self, number: u64, lead: u64, packer: &mut Packer) -> Vec<(u64, Arc<Pack>)> {
        // A trainer that is quicker than the others may have made the next step's announcements already.
        let is_due = |it: &mut Known| {
            it.announce_in
                .is_some_and(|(made, usual)| usual <= number || (made <= number && it.step <= number + lead))
        };
        let mut due = Vec::from_iter(self.known.extract_if(.., is_due));
        due.sort_by_key(|it| it.step);
        let first = self.known.len();
        for together in due.chunk_by(|a, b| a.step == b.step) {
            let packs = match together {
                [only] if only.live == only.uses.len() => vec![(only.pack.clone(), only.uses.clone())],
                _ => packer.repack(together.iter().flat_map(Known::live_sections).collect()),
            };
            self.known
                .extend(packs.into_iter().map(|(pack, uses)| Known::new(pack, uses, together[0].step, None)));
        }
        self.known[first..].iter_mut().for_each(|it| it.is_late = lead > 0 && it.step < number + lead);
        self.known[first..].iter().map(|it| (it.step, it.pack.clone())).collect()
    }

    /// The packs that are expected first, so that no two calls have the same table: in a job those of `step`, and otherwise
    /// those whose tables are mostly among the `stepped`.
    pub fn first_expected(&mut self, step: u64, stepped: &[Handle]) -> Vec<&mut Known> {
        let (mut taken_by, has_job) = (ByTable::<Option<BatchId>>::default(), self.has_job);
        let is_concerned = |it: &Known| match has_job {
            true => it.step == step && it.announce_in.is_none(),
            false => {
                2 * stepped.iter().filter(|&&table| it.pack.section_of(table).is_some()).count()
                    > it.uses.len()
            }
        };
        let mut is_first = |it: &Known| {
            let takers = it
                .pack
                .sections
                .iter()
                .map(|section| *taken_by[section.table].get_or_insert(it.first_of_call));
            takers.filter(|&taker| taker != it.first_of_call).count() == 0
        };
        self.known
            .iter_mut()
            .filter(|it| it.expected == it.uses.len() && is_concerned(it) && is_first(it))
            .collect()
    }

    /// The next pack that is announced for `step` and has just the tables of a lookup that is over, if there is one.
    pub fn next_in_step(&self, step: u64, looked_up: &[(Handle, Arc<Batch>)]) -> Option<BatchId> {
        let is_alike = |it: &&Known| {
            let has = |(table, _): &(Handle, _)| it.pack.section_of(*table).is_some();
            it.expected == looked_up.len()
                && it.expected == it.uses.len()
                && it.step == step
                && looked_up.iter().all(has)
        };
        self.known.iter().find(is_alike).filter(|it| it.announce_in.is_none()).map(|it| it.pack.id)
    }

    pub fn forget(&mut self, table: Handle) {
        self.end_batches(table, |_| true);
    }

    /// Lets go of the packs that are over, and of the early fetches that nobody will use.
    pub fn sweep(&mut self, released: &mut Released) {
        self.known.retain_mut(|known| {
            released.fetches.extend(known.early.take_if(|_| known.expected == 0));
            let stays = known.live > 0 || known.lookups > 0;
            if !stays {
                released.packs.push(known.pack.id);
            }
            stays
        });
    }

    pub fn known(&mut self, number: usize) -> &mut Known {
        &mut self.known[number]
    }

    pub fn find(&mut self, pack: BatchId) -> Option<&mut Known> {
        self.known.iter_mut().rfind(|it| it.pack.id == pack)
    }

    /// Returns each batch's pack and section.
    fn add(
        &mut self,
        batches: &[(&Table, &Arc<Batch>)],
        shares: &[Share],
        step: u64,
        announce_in: Option<(u64, u64)>,
        packer: &mut Packer,
    ) -> Vec<(usize, usize)> {
        let ((packs, layers), first) = (packer.pack(batches), self.known.len());
        let first_of_call = packs.first().map(|it| it.id).filter(|_| !self.has_job);
        for pack in packs {
            let uses = vec![(Stage::Expected, Share::None); pack.sections.len()];
            let first_of_call = first_of_call.unwrap_or(pack.id);
            self.known.push(Known { first_of_call, ..Known::new(pack, uses, step, announce_in) });
        }
        let mut places = Vec::with_capacity(batches.len());
        for (((table, _), layer), &share) in batches.iter().zip(layers).zip(shares) {
            let known = &mut self.known[first + layer];
            let section = known.pack.section_of(table.handle).expect("it was just packed");
            known.uses[section].1 = share;
            places.push((first + layer, section));
        }
        for (table, _) in batches {
            self.make_room(table.handle);
        }
        places
    }

    fn make_room(&mut self, table: Handle) {
        for known in &mut self.known {
            if !self.room.has_too_many(table) {
                return;
            } else if let Some(section) =
                known.pack.section_of(table).filter(|&it| known.uses[it].1.is_recent())
            {
                known.advance(section, Stage::Over, &mut self.room);
            }
        }
    }

    fn end_batches(&mut self, table: Handle, is_meant: impl Fn(Stage) -> bool) {
        for known in &mut self.known {
            if let Some(section) = known.pack.section_of(table).filter(|&it| is_meant(known.uses[it].0)) {
                known.advance(section, Stage::Over, &mut self.room);
            }
        }
    }
}

impl Known {
    fn new(pack: Arc<Pack>, uses: Vec<(Stage, Share)>, step: u64, announce_in: Option<(u64, u64)>) -> Self {
        let count = uses.len();
        Self {
            first_of_call: pack.id,
            pack,
            uses,
            expected: count,
            live: count,
            step,
            announce_in,
            is_late: false,
            prepared: None,
            early: None,
            lookups: 0,
        }
    }

    fn find(&self, table: Handle, batch: &Arc<Batch>, stage: Stage) -> Option<usize> {
        self.pack
            .section_of(table)
            .filter(|&it| self.uses[it].0 == stage && self.pack.sections[it].is_of(batch))
    }

    /// A section that is over stays so.
    fn advance(&mut self, section: usize, to: Stage, room: &mut Room) {
        let (stage, share) = &mut self.uses[section];
        if *stage != Stage::Over {
            self.expected -= usize::from(std::mem::replace(stage, to) == Stage::Expected);
            if to == Stage::Over {
                self.live -= 1;
                room.give_back(self.pack.sections[section].table, share);
            }
        }
    }

    /// In the order in which they were given.
    fn live_sections(&self) -> Vec<(crate::batch::Section, (Stage, Share))> {
        let all = self.pack.sections.iter().cloned().zip(self.uses.iter().copied());
        let mut live = Vec::from_iter(all.filter(|it| it.1.0 != Stage::Over));
        live.sort_by_key(|it| it.0.at);
        live
    }
}
