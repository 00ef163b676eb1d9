//! Who may be a shard's next primary. This is the only decision that can lose data.
//!
//! A primary must have logged every committed entry, and the active epoch must be unable to commit
//! more once that primary has joined a later one. A disk alone proves neither, for it may be an old
//! copy. Each rule below stays true as time passes, so it does not matter how stale a candidate's report is.
//!
//! A holder that an operator has declared gone with `embank forget` counts as one that has restarted with an empty
//! disk.

use embank_planted::planted;
use embank_wire::Epoch;

use crate::map::{Durability, Member, Placement, Position};

/// What one run of a server has said about its log of a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Candidate {
    /// Who said it.
    pub member: Member,
    /// The last entry, or the default if it has no log.
    pub tip: Position,
    /// Its previous run synced its logs before it stopped.
    pub clean_start: bool,
    /// It has seen the map that is being changed, so it is not a run from before the active epoch.
    pub has_seen_map: bool,
}

/// The candidates that may be the next primary, given at most one for each server.
///
/// `known_committed` is any position known to be committed. It is not needed while one disk is sound, but lets
/// a coordinator that stayed up notice when all holders come back with old ones.
pub fn eligible(
    placement: &Placement,
    durability: Durability,
    known_committed: Position,
    candidates: &[Candidate],
) -> Vec<Member> {
    if candidates.iter().any(|candidate| candidate.tip.epoch > placement.epoch()) {
        // A log is newer than the map, so the map's store has been restored from a backup.
        return Vec::new();
    }
    let Some(active) = placement.active else {
        return candidates.iter().map(|candidate| candidate.member).collect();
    };

    // After all holders have restarted, any disk may be old or damaged, but not all of them.
    let restarted: Option<Vec<&Candidate>> = active
        .members()
        .map(|holder| {
            let candidate = candidates.iter().find(|candidate| candidate.member.server == holder.server)?;
            let is_later_run = candidate.has_seen_map || candidate.tip.epoch >= active.epoch;
            (candidate.member != holder && is_later_run).then_some(candidate)
        })
        .collect();
    let mut restarted = restarted.unwrap_or_default();
    // An epoch that came by a switch may have no entry yet. Its holders had all that the one before committed.
    let least_epoch = Epoch(active.epoch.0 - u64::from(placement.switched_from.is_some()));
    restarted.retain(|candidate| candidate.tip.epoch >= least_epoch);
    if durability == Durability::Memory && !restarted.iter().any(|candidate| candidate.clean_start) {
        restarted.clear();
    }
    let best = restarted.iter().map(|candidate| candidate.tip).fold(known_committed, Position::max);

    let may_lead = |candidate: &&Candidate| {
        let never_stopped = active.members().any(|holder| holder == candidate.member);
        planted!(Bug::TrustsOwnDisk if active.members().any(|it| it.server == candidate.member.server), return true);
        let already_chosen = placement.forming.is_some_and(|pair| pair.primary == candidate.member);
        // A later epoch's first entry was logged by an eligible primary, after all that is committed.
        let outlived_the_epoch = candidate.tip.epoch > active.epoch;
        let best_of_all = restarted.contains(candidate) && candidate.tip == best;
        never_stopped || already_chosen || outlived_the_epoch || best_of_all
    };
    candidates.iter().filter(may_lead).map(|candidate| candidate.member).collect()
}
