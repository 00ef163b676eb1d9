//! What a primary needs in order to admit one copy of a push. It may differ between retries, and is never logged.

use serde::{Deserialize, Serialize};

use crate::cluster::LogIndex;
use crate::generation::Claim;
use crate::per_table::PerTable;
use crate::watermark::Progress;

/// Goes with each copy of a [`crate::Push`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PushAttempt {
    /// The host's generation of each table. A plain or free-running push needs it for the tables that it has rows
    /// or rates of. A synchronous part needs it for every table, since other hosts may train those.
    pub claims: PerTable<Claim>,
    /// For each table with [whole rows](crate::Contents::WholeRows): those rows contain all that other
    /// authors have written up to this position. See [`crate::Refusal::NotAlone`].
    pub alone_since: PerTable<LogIndex>,
    /// How far the host has delivered its updates.
    pub progress: Progress,
    /// A synchronous host has waited for room for as long as it will. If there is still none, the shard refuses the
    /// step [for all hosts](crate::OversizedStep). No host gives a part up by itself, since the others' might then be applied.
    pub is_last_try: bool,
}

impl PushAttempt {
    /// The most that it takes in a frame, and about the memory that it takes.
    pub fn max_bytes(&self) -> usize {
        self.claims.max_bytes() + self.alone_since.max_bytes() + self.progress.max_bytes()
    }
}
