//! Keeps a change whose caller has given up from landing after a later call has confirmed the old state.
//!
//! That later call changes nothing, so it would write nothing, and trainers must be able to make it while the store
//! is down. So the change takes two steps. The first only notes an intent in the map. The second needs that intent,
//! and a caller who was still asking after it was noted. A call that confirms the old state removes the intent.

use std::collections::BTreeMap;
use std::time::Duration;

use embank_rows::TableId;
use embank_wire::{ServerId, Time};
use serde::{Deserialize, Serialize};

use crate::change::Change;
use crate::map::ClusterMap;

/// Beyond this the oldest is dropped, and its caller begins again.
const MAX_INTENTS: usize = 1024;
/// An intent is left alone for this long, or a stream of calls that confirm the old state would starve its change.
const GRACE: Duration = Duration::from_millis(250);
/// An intent is dropped after this long, or its table could not be opened in whichever later outage of the store.
const LIFETIME: Duration = Duration::from_secs(30);

/// What a caller is about to change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Intent {
    /// A table's bounds or retention.
    Settings(TableId),
    /// Whether a table exists.
    Drop(TableId),
    /// Whether a server is drained or forgotten.
    Server(ServerId),
}

impl Intent {
    /// The one that `change` needs, if it turns out to change anything.
    pub(crate) fn of(change: &Change, map: &ClusterMap) -> Option<Self> {
        match change {
            Change::OpenTable { name, .. } => Some(Self::Settings(map.catalog.named(name)?.id)),
            Change::DropTable { name } => {
                Some(Self::Drop(map.catalog.tables.iter().find(|table| table.name == *name)?.id))
            }
            Change::Drain { server, .. } | Change::Forget { server } => Some(Self::Server(*server)),
            Change::ReplaceCatalog(_) | Change::AcceptLoss { .. } => None,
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

    /// Adds it to `next`, which is to be the next revision.
    pub(crate) fn note(self, next: &mut ClusterMap) {
        next.intents.insert(0, (self, next.revision + 1));
        next.intents.truncate(MAX_INTENTS);
    }
}

/// For each intent in a coordinator's map: the revision that noted it, and when the coordinator first had that.
#[derive(Debug, Default)]
pub(crate) struct KnownIntents(BTreeMap<Intent, (u64, Time)>);

impl KnownIntents {
    pub fn handle_map(&mut self, now: Time, map: &ClusterMap) {
        let known = |&(intent, revision): &(Intent, u64)| {
            (intent, self.0.get(&intent).copied().filter(|it| it.0 == revision).unwrap_or((revision, now)))
        };
        self.0 = map.intents.iter().map(known).collect();
    }

    pub fn since(&self, intent: Intent) -> Option<Time> {
        self.0.get(&intent).map(|&(_, since)| since)
    }

    pub fn is_abandoned(&self, now: Time, intent: Intent) -> bool {
        self.since(intent).is_some_and(|since| now >= since + LIFETIME)
    }

    pub fn is_fresh(&self, now: Time, intent: Intent) -> bool {
        self.since(intent).is_some_and(|since| now < since + GRACE)
    }
}
