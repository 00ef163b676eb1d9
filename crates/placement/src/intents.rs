//! Keeps a change whose caller has given up from landing after a later call has confirmed the old state.
//!
//! That later call changes nothing, so it would write nothing, and trainers must be able to make it while the store
//! is down. So the change takes two steps. The first only notes an intent in the map. The second needs that intent,
//! and a caller who was still asking after it was noted. A call that confirms the old state removes the intent.
//!
//! Only the coordinator that noted an intent takes its second step. So while the store is down, that one knows whether the
//! change can have been stored, and if not may confirm the old state by promising itself never to make it.
//!
//! If the store fails while a change is being stored, or while an intent's own coordinator is gone too, nobody can tell
//! whether the change was made. Calls that declare what it would change are then unavailable until the store is back.
//! Opening the table by its name alone works.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embank_wire::Time;

use crate::change::Change;
use crate::map::{ClusterMap, CoordinatorId, Intent, NotedIntent};

/// Beyond this the oldest is dropped, and its caller begins again.
const MAX_INTENTS: usize = 1024;
/// An intent is left alone for this long, or a stream of calls that confirm the old state would starve its change.
const GRACE: Duration = Duration::from_millis(250);
/// An intent is dropped after this long, or its table could not be opened in a later outage of the store and its coordinator.
const LIFETIME: Duration = Duration::from_secs(30);

impl Intent {
    /// The one that `change` needs, if it turns out to change anything.
    pub(crate) fn of(change: &Change, map: &ClusterMap) -> Option<Self> {
        match change {
            Change::OpenTable { name, .. } | Change::SetSpec { name, .. } => {
                Some(Self::Settings(map.catalog.named(name)?.id))
            }
            Change::DropTable { name } => {
                Some(Self::Drop(map.catalog.tables.iter().find(|table| table.name == *name)?.id))
            }
            Change::Drain { server, .. } | Change::Forget { server } => Some(Self::Server(*server)),
            Change::SetThirdHolder(_) => Some(Self::ThirdHolder),
            Change::Init { .. }
            | Change::SetSpecialIds(_)
            | Change::Revoke { .. }
            | Change::LimitBytes { .. }
            | Change::ReplaceCatalog(_)
            | Change::AcceptLoss { .. } => None,
        }
    }

    /// Whether a call for `change`, which has succeeded, has the last word on what this is about.
    pub(crate) fn is_settled_by(self, change: &Change, map: &ClusterMap) -> bool {
        match (self, Self::of(change, map)) {
            (Self::Settings(_), _)
                if matches!(change, Change::OpenTable { staleness: None, retention: None, .. }) =>
            {
                false
            }
            (Self::Drop(one), Some(Self::Settings(other)))
            | (Self::Settings(one), Some(Self::Drop(other))) => one == other,
            (_, other) => other == Some(self),
        }
    }
}

/// What one run of a coordinator knows about the intents in its map.
#[derive(Debug)]
pub(crate) struct KnownIntents {
    me: CoordinatorId,
    /// Each with when we first had it.
    noted: BTreeMap<NotedIntent, (Time, Standing)>,
    /// The intents that this coordinator has tried to store, and that may yet be stored.
    proposed: BTreeSet<NotedIntent>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Standing {
    /// Another coordinator's, or an earlier run's. Its change may have been stored for all that we know.
    Foreign,
    /// Ours, and we may take the second step.
    Open,
    /// We have tried that on the map with this revision. It cannot be stored once that has another successor.
    Tried(u64),
    /// Ours, but we have confirmed the old state since. Its caller has to begin again.
    Withdrawn,
}

impl KnownIntents {
    pub fn new(me: CoordinatorId) -> Self {
        Self { me, noted: BTreeMap::new(), proposed: BTreeSet::new() }
    }

    pub fn handle_map(&mut self, now: Time, map: &ClusterMap) {
        let known = |noted: &NotedIntent| {
            let standing = if self.proposed.contains(noted) { Standing::Open } else { Standing::Foreign };
            (*noted, self.noted.get(noted).copied().unwrap_or((now, standing)))
        };
        self.noted = map.intents.iter().map(known).collect();
        self.proposed.retain(|it| it.revision > map.revision);
    }

    /// Adds `intent` to `next`, which is to be the next revision.
    pub fn note(&mut self, intent: Intent, next: &mut ClusterMap) {
        let noted = NotedIntent { intent, revision: next.revision + 1, by: self.me };
        next.intents.retain(|it| (it.intent, it.by) != (intent, self.me));
        next.intents.insert(0, noted);
        next.intents.truncate(MAX_INTENTS);
        self.proposed.insert(noted);
    }

    /// Since when we have been free to take the second step for `intent`, if we are.
    pub fn open_since(&self, intent: Intent) -> Option<Time> {
        let mut noted = self.noted.iter().filter(|(it, _)| it.intent == intent).map(|(_, known)| *known);
        noted.find(|(_, standing)| matches!(standing, Standing::Open | Standing::Tried(_))).map(|it| it.0)
    }

    /// Notes that the second step is about to be tried on `map`.
    pub fn take_up(&mut self, intent: Intent, map: &ClusterMap) {
        for (_, (_, standing)) in
            self.noted.iter_mut().filter(|(it, _)| (it.intent, it.by) == (intent, self.me))
        {
            *standing = Standing::Tried(map.revision);
        }
    }

    /// Withdraws the intents in `map` that `change` settles, without writing. Returns false, and withdraws none, if the
    /// change of any may have been stored.
    pub fn withdraw(&mut self, change: &Change, map: &ClusterMap) -> bool {
        let settled = self.noted.iter_mut().filter(|(it, _)| it.intent.is_settled_by(change, map));
        let standings = Vec::from_iter(settled.map(|(_, (_, standing))| standing));
        let is_certain =
            standings.iter().all(|it| ![Standing::Foreign, Standing::Tried(map.revision)].contains(it));
        if is_certain {
            standings.into_iter().for_each(|standing| *standing = Standing::Withdrawn);
        }
        is_certain
    }

    pub fn is_abandoned(&self, now: Time, noted: &NotedIntent) -> bool {
        self.noted.get(noted).is_some_and(|&(since, _)| now >= since + LIFETIME)
    }

    pub fn is_fresh(&self, now: Time, noted: &NotedIntent) -> bool {
        self.noted.get(noted).is_some_and(|&(since, _)| now < since + GRACE)
    }
}
