//! What a push asks a shard to apply. Retries repeat it unchanged, unless a [`crate::Refusal`] says otherwise.

use embank_rows::number;
use serde::{Deserialize, Serialize};

use super::rows::PushedRows;
use crate::cluster::JobId;
use crate::forecast::Forecast;
use crate::position::Positions;
use crate::table_map::TableMap;
use crate::window::{Stride, WindowPart};
use crate::worker::{Sequence, Step, WriterId};

number! {
    /// Those whose writes are not *outside* writes to each other. The hosts of a job of several share one, and any other
    /// host draws its own at random. A push with 0 counts as its writer's alone.
    Author(u64)
}

/// Gradients that a shard applies together or not at all. The log holds them in this form.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Push {
    /// Whose they are.
    pub writer: WriterId,
    /// Only the writer's next push is applied. An earlier one is acknowledged again, whatever its tag.
    pub sequence: Sequence,
    /// The round that it is part of. A push without one is *plain*, and is applied on arrival.
    pub tag: Option<RoundTag>,
    /// The rows and their updates.
    pub rows: PushedRows,
    /// Whose writes these count as.
    pub author: Author,
    /// Whether that author is this host alone, whose copies have these updates in them already. They then do not raise
    /// the [`crate::TableNews::outside_clock`] that it is told, unless they are an overwrite.
    pub is_solo: bool,
    /// How many more updates its host held for this shard when it made the push. They count as abandoned if the
    /// writer is closed before another push.
    pub held: u64,
    /// Where its host was when it made the push. In a round, it is left out if the push before has the same.
    pub positions: Positions,
}

/// The learning rate of each table that has gradients in a step.
pub type Rates = TableMap<f32>;

/// Which round a push is part of.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RoundTag {
    /// Whose round it is. Each term of a job has its own, so that a round never mixes two.
    pub job: JobId,
    /// The step that the host has taken.
    pub step: Step,
    /// The host's number, from 0.
    pub host: u32,
    /// How many hosts the job has.
    pub hosts: u32,
    /// Which of the host's parts this is.
    pub part: Part,
    /// The step's learning rate for each table for which the host had gradients. The rates inside the pushed rows
    /// do not count in a round, since a host also pushes rows that fall due in a step in which it had none.
    pub rates: Rates,
    /// Whether the host holds no gradient back whatever the leases are, as with a `max_read_delay` of 0.
    pub is_exact: bool,
    /// How many empty steps the host takes in a drain. All hosts of a synchronous job must take as many.
    pub steps_to_drain: u32,
    /// In a last part: what the host will do next, if it knows. Unless all hosts do, every urgent row is peeked at.
    pub forecast: Option<Forecast>,
    /// In both parts of a synchronous round: some host has *objected* to the step, so this one takes it without gradients.
    /// It names no rates, and pushes only older sums that are due.
    ///
    /// A round is peeked at and logged only if all hosts' parts agree on this. Once it has a skipped part, the others are
    /// dropped and [refused](crate::Refusal::Objected). Their hosts then make the first part anew, under the same
    /// sequence number, and a skipped one replaces one that is not. So nothing that was objected to is ever logged.
    ///
    /// A host knows that nobody has objected once any shard has answered its [peek](crate::ReadKind::Peek). Until then it
    /// must be able to take the step back, and sends no last part. If it leaves the round before that, and an objection
    /// was possible, it takes the step back and sends that sequence number with no rows.
    pub is_skipped: bool,
    /// In a first part: the host pushes rows of exactly trained tables that are outside its forecast, or in its last part.
    /// See [`crate::Rows::is_forecast_broken`].
    pub breaks_forecast: bool,
    /// The part has more rows than one push holds, and the writer's next push goes on with them. Those further pushes
    /// name no rates, and only the final one may have a forecast. A first part is never continued.
    pub is_continued: bool,
    /// In the final push of a [`Part::Window`].
    pub window: Option<Box<WindowPart>>,
    /// The host has yet to see a round of this term close on this shard. So if another writer has had its number, that
    /// was another process.
    pub is_newcomer: bool,
}

/// A host's part in a round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Part {
    /// In a synchronous job: the urgent rows. Peeks are answered once every host's has come.
    #[default]
    First,
    /// In a synchronous job: all other rows, under the next sequence number. The round closes once every host's has come.
    Last,
    /// In a free-running job: all rows of the step. It joins whichever round is open.
    Free,
    /// In a synchronous job: all rows of one of a drain's empty steps, after which the drain has so many `steps_left`.
    ///
    /// A host sends a drain's parts together, and none for a step that has no rows, except for the last. A step is logged
    /// as a round of its own, once every host has sent a part of that step or of a later one.
    #[allow(missing_docs, reason = "the variant's comment covers it")]
    Drain { steps_left: u32 },
    /// In a job that is in windows: all rows that are due at the shard's turn. The round closes once every host's has
    /// come. Its rates are each table's latest in the window, on which hosts need not agree.
    #[allow(missing_docs, reason = "the variant's comment covers it")]
    Window { stride: Stride },
}

impl RoundTag {
    /// Whether its synchronous host sends no more before it is acknowledged.
    pub fn is_last(&self) -> bool {
        matches!(self.part, Part::Last | Part::Drain { steps_left: 0 } | Part::Window { .. })
            && !self.is_continued
    }
}

impl Part {
    /// Whether it is a [`Self::Drain`].
    pub fn is_drain(self) -> bool {
        matches!(self, Self::Drain { .. })
    }

    /// The stride, if this is a [`Self::Window`].
    pub fn stride(self) -> Option<Stride> {
        if let Self::Window { stride } = self { Some(stride) } else { None }
    }
}

impl Push {
    /// The forecast in its tag, if it has both.
    pub fn forecast(&self) -> Option<&Forecast> {
        self.tag.as_ref()?.forecast.as_ref()
    }

    /// What its tag says of the window that it ends, if it ends one.
    pub fn window(&self) -> Option<&WindowPart> {
        self.tag.as_ref()?.window.as_deref()
    }

    /// The size of its rows, and of the lists in its tag.
    pub fn row_bytes(&self) -> usize {
        self.rows.bytes() + self.list_bytes()
    }

    pub(crate) fn list_bytes(&self) -> usize {
        self.forecast().map_or(0, Forecast::bytes) + self.window().map_or(0, WindowPart::bytes)
    }
}
