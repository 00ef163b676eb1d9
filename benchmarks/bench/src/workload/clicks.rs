//! `clicks` and `visits`: one id from each of 26 fields that have the sizes of Criteo's.

use super::Kind;
use super::fields::{FIELD_ROWS, FIELDS};
use super::generated::{Generator, Moment};
use super::hidden::{Emphasis, HiddenRows};
use super::visits::Visits;
use super::zipf::Zipf;
use crate::rng::Rng;

const EXPONENT: f64 = 1.1;

pub(super) struct Clicks {
    fields: [Zipf; FIELDS],
    visits: Option<Visits>,
    emphasis: Emphasis,
    /// The emphasis on each id of the last sample.
    last_emphasis: [f32; FIELDS],
}

impl Clicks {
    pub(super) fn new(kind: Kind, seed: u64) -> Self {
        let on_rare = if kind == Kind::Criteo { 1.0 } else { 3.0 };
        Self {
            fields: FIELD_ROWS.map(|rows| Zipf::new(rows, EXPONENT)),
            visits: (kind == Kind::Visits).then(|| Visits::new(seed)),
            emphasis: Emphasis { rare: 100..1_000_000, on_rare, on_others: 1.0 },
            last_emphasis: [0.0; FIELDS],
        }
    }
}

impl Generator for Clicks {
    fn width(&self) -> usize {
        FIELDS
    }

    fn draw(&mut self, now: Moment, rng: &mut Rng, ids: &mut Vec<u64>) {
        let mut ranks = std::array::from_fn(|field| self.fields[field].rank(rng.bits()));
        if let Some(visits) = &mut self.visits {
            visits.reshape(&mut ranks, now.clock, rng);
        }
        self.last_emphasis = ranks.map(|rank| self.emphasis.of(rank));
        append_fields(now, ranks, FIELD_ROWS, ids);
    }

    fn logit(&self, ids: &[u64], hidden: HiddenRows) -> f32 {
        hidden.factorisation_machine(ids, &self.last_emphasis)
    }

    fn expected_rows(&self, samples: f64) -> f64 {
        self.fields.iter().map(|field| field.expected_rows(samples)).sum()
    }
}

/// Appends the id of each field's value. The fields' keys follow one another, with no gaps.
pub(super) fn append_fields<const N: usize>(
    now: Moment,
    values: [u64; N],
    sizes: [u64; N],
    ids: &mut Vec<u64>,
) {
    let mut first_key = 0;
    ids.extend(values.into_iter().zip(sizes).map(|(value, size)| {
        let key = first_key + value;
        first_key += size;
        now.id(key)
    }));
}
