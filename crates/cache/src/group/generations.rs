//! The generation under which each trainer writes to each table.
//!
//! A trainer takes one before its first update of a table is accepted, and keeps it until it is given another. A load
//! by anybody else makes it invalid, so no gradient from before the load lands on the new rows. The host steps under
//! the lowest of its trainers', since a row's gradients cannot be told apart once they are added up.

mod planted_bugs;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embank_planted::planted;
use embank_wire::{Claim, Generation, Time};

use super::Orders;
use super::by_table::ByTable;
use crate::command::{Order, Ticket};
use crate::config::{Handle, Rank};

/// A call that gets no answer for so long goes by the last generation that the host has heard. That can only be too
/// low, so at worst its updates are refused.
const PATIENCE: Duration = Duration::from_secs(1);

pub(super) struct Generations {
    trainers: usize,
    tables: ByTable<Option<Standing>>,
    /// The tables whose claims were replaced since the last step.
    replaced: BTreeSet<Handle>,
    /// The calls that have asked the shards, each with when it did unless one has answered.
    asks: BTreeMap<Ticket, Option<Time>>,
}

struct Standing {
    /// The highest that a shard has announced.
    heard: Option<Generation>,
    /// Each trainer's claim, and the step before which it was given that. Only a settled one has been taken.
    claims: Vec<(Claim, u64)>,
}

impl Generations {
    pub fn new(trainers: u32) -> Self {
        let (tables, replaced, asks) = Default::default();
        Self { trainers: trainers as usize, tables, replaced, asks }
    }

    /// Has the next step propose a generation of a table that was just opened. Other hosts of the job may train it, and
    /// every shard must hear the same proposal from this one.
    pub fn open(&mut self, table: Handle) {
        if self.tables[table].is_none() {
            self.replaced.insert(table);
        }
    }

    pub fn claim(&self, rank: Rank, table: Handle) -> Claim {
        self.tables[table].as_ref().map_or(Claim::None, |standing| standing.claims[rank.0 as usize].0)
    }

    pub fn heard(&self, table: Handle) -> Generation {
        self.tables[table].as_ref().and_then(|standing| standing.heard).unwrap_or_default()
    }

    /// Replaces the claim of a trainer that is in `step`.
    pub fn replace(&mut self, rank: Rank, table: Handle, claim: Claim, step: u64) {
        let standing = self.standing(table);
        standing.claims[rank.0 as usize] = (claim, step);
        standing.heard = standing.heard.max(claim.generation());
        self.replaced.insert(table);
    }

    /// Every claim is from before the term's first step, whatever number that has.
    pub fn begin_term(&mut self) {
        self.tables.values_mut().flatten().flat_map(|it| &mut it.claims).for_each(|(_, since)| *since = 0);
    }

    pub fn hear(&mut self, table: Handle, generation: Generation) {
        let standing = self.standing(table);
        standing.heard = standing.heard.max(Some(generation));
    }

    /// Takes the `generation` on which the job's hosts have agreed in `step`. Returns whether that is news.
    pub fn adopt(&mut self, table: Handle, generation: Generation, step: u64) -> bool {
        self.hear(table, generation);
        let mut is_news = false;
        for (claim, _) in self.standing(table).claims.iter_mut().filter(|(_, since)| *since <= step) {
            if !matches!(*claim, Claim::Settled(own) if own >= generation) {
                (*claim, is_news) = (Claim::Settled(generation), true);
            }
        }
        is_news
    }

    /// The tables that the next step has a new claim for, whatever its gradients are.
    pub fn replaced(&self) -> impl Iterator<Item = Handle> {
        self.replaced.iter().copied()
    }

    /// Whether every trainer has taken a generation of the table.
    pub fn is_taken(&self, table: Handle) -> bool {
        self.tables[table].as_ref().is_some_and(Standing::is_taken)
    }

    /// Asks the shards for the generations of these `tables`, once for each `call`. Returns whether the call may go on.
    pub fn ask(&mut self, now: Time, call: Ticket, tables: &[Handle], out: &mut Orders) -> bool {
        let unanswered_since = *self.asks.entry(call).or_insert_with(|| {
            out.send(Order::AskGenerations { ticket: call, tables: tables.to_vec() });
            Some(now)
        });
        let has_heard =
            |&table: &Handle| self.tables[table].as_ref().is_some_and(|standing| standing.heard.is_some());
        unanswered_since.is_none_or(|since| now >= since + PATIENCE && tables.iter().all(has_heard))
    }

    /// Returns whether the `call` was still waiting for an answer.
    pub fn handle_answer(&mut self, call: Ticket) -> bool {
        self.asks.get_mut(&call).and_then(Option::take).is_some()
    }

    pub fn is_asking(&self, call: Ticket) -> bool {
        self.asks.get(&call).is_some_and(Option::is_some)
    }

    pub fn end_call(&mut self, call: Ticket, out: &mut Orders) {
        if self.asks.remove(&call).flatten().is_some() {
            out.send(Order::Cancel(call));
        }
    }

    /// What a trainer's overwrite goes under. It takes no generation for good, since it builds on no earlier row.
    pub fn for_overwrite(&mut self, rank: Rank, table: Handle) -> Generation {
        match self.claim(rank, table) {
            Claim::Settled(generation) => generation,
            _ => self.standing(table).heard.unwrap_or_default(),
        }
    }

    /// Has every trainer take a generation of the `stepped` tables. Returns the host's claims that are new, in order.
    pub fn take_step(&mut self, stepped: &[Handle]) -> Vec<(Handle, Claim)> {
        let mut changed = std::mem::take(&mut self.replaced);
        planted!(Bug::PushNamesLatestGeneration, planted_bugs::forget_claims(self, stepped));
        changed.extend(stepped.iter().filter(|&&table| !self.is_taken(table)));
        let claims = changed.into_iter().map(|table| {
            let Standing { heard, claims } = self.standing(table);
            let latest = heard.unwrap_or_default();
            let is_stepped = stepped.binary_search(&table).is_ok();
            // A shard tells an idle host when another host of its job trains the table, so that all take a generation.
            let untaken = if is_stepped { Claim::Proposed(latest) } else { Claim::Idle(latest) };
            let taken =
                claims.iter().map(|&(claim, _)| claim).filter(|claim| matches!(claim, Claim::Settled(_)));
            let of_host = taken.fold(untaken, Claim::merge);
            if is_stepped {
                let untaken = claims.iter_mut().filter(|(claim, _)| !matches!(claim, Claim::Settled(_)));
                untaken.for_each(|(claim, _)| *claim = Claim::Settled(latest));
            }
            (table, of_host)
        });
        claims.collect()
    }

    fn standing(&mut self, table: Handle) -> &mut Standing {
        let new = || Standing { heard: None, claims: vec![(Claim::None, 0); self.trainers] };
        self.tables[table].get_or_insert_with(new)
    }
}

impl Standing {
    fn is_taken(&self) -> bool {
        self.claims.iter().all(|(claim, _)| matches!(claim, Claim::Settled(_)))
    }
}
