//! When a coordinator has the servers take a new map: at once, unless it only has more tables.
//!
//! Each map with other tables costs every server a save, and every shard a commit. A model makes its tables one by one,
//! and uses them only afterwards. So new tables wait until no more come, or until they are a good share of all.
//! A worker that is quicker than that only waits: shards hold requests for a table that they have yet to hear of.
//! Servers are sent a held map too, and take it if their link to the coordinator ends first.

use std::sync::Arc;
use std::time::Duration;

use embank_wire::Time;

use crate::map::ClusterMap;

/// The pause that ends a series of new tables is this long for each table of the series, or for each server.
const PAUSE_A_TABLE: Duration = Duration::from_millis(5);
const PAUSE_A_SERVER: Duration = Duration::from_millis(1);
const LONGEST_PAUSE: Duration = Duration::from_millis(250);
/// A series is sent in batches of so many tables at least, and of one part in so many of those that there are.
const LEAST_BATCH: usize = 32;
const BATCH_PART: usize = 4;
/// No table waits longer than this, nor for half a failure timeout, after which a server would seem to miss maps.
const LONGEST_WAIT: Duration = Duration::from_secs(2);

/// Holds new tables back from the servers for a moment.
#[derive(Debug)]
pub struct MapPace {
    sent: Arc<ClusterMap>,
    /// The newest map, and when the first and the last came of those that have not been sent.
    held: Option<(Arc<ClusterMap>, Time, Time)>,
    /// How many tables there were when the present series began.
    series_began: usize,
}

impl MapPace {
    /// For a coordinator that begins by sending `map`.
    pub fn new(map: Arc<ClusterMap>) -> Self {
        Self { series_began: map.catalog.tables.len(), sent: map, held: None }
    }

    /// Takes each new map. Returns it if it is to be sent now.
    pub fn handle_map(&mut self, now: Time, map: Arc<ClusterMap>) -> Option<Arc<ClusterMap>> {
        let (sent, tables) = (self.sent.catalog.tables.len(), map.catalog.tables.len());
        if !map.only_adds_tables_to(&self.sent) {
            self.series_began = tables;
            return self.send(map);
        }
        let first = self.held.take().map_or(now, |(_, first, _)| first);
        if tables - sent >= LEAST_BATCH.max(sent / BATCH_PART) {
            return self.send(map);
        }
        self.held = Some((map, first, now));
        None
    }

    /// When to call [`Self::poll`], if a map is held.
    pub fn next_wake(&self) -> Option<Time> {
        let (map, first, _) = self.held.as_ref()?;
        Some(self.series_ends()?.min(*first + LONGEST_WAIT.min(map.settings.failure_timeout / 2)))
    }

    /// The map that was held, if it is due. Do not call it while a table is being made.
    pub fn poll(&mut self, now: Time) -> Option<Arc<ClusterMap>> {
        self.next_wake().filter(|&due| now >= due)?;
        let has_ended = self.series_ends().is_some_and(|end| now >= end);
        let (map, ..) = self.held.take()?;
        if has_ended {
            self.series_began = map.catalog.tables.len();
        }
        self.send(map)
    }

    fn series_ends(&self) -> Option<Time> {
        let (map, _, last) = self.held.as_ref()?;
        let series = (map.catalog.tables.len() - self.series_began) as u32;
        Some(
            *last
                + (PAUSE_A_TABLE * series).max(PAUSE_A_SERVER * map.servers.len() as u32).min(LONGEST_PAUSE),
        )
    }

    fn send(&mut self, map: Arc<ClusterMap>) -> Option<Arc<ClusterMap>> {
        (self.sent, self.held) = (map.clone(), None);
        Some(map)
    }
}
