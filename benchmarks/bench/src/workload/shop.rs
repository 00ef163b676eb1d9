//! `shop`: clicks on a shop's items, which are harder for a cache than `clicks`.
//!
//! Users come in visits that stay on one worker. Most fields follow from the user or from the item, so
//! several rows correct the same error. Most of the signal is in rare rows, and two of the crossed fields
//! bring a new id in nearly every sample.

use super::clicks::append_fields;
use super::generated::{Generator, Moment};
use super::hidden::HiddenRows;
use super::mix;
use super::zipf::Zipf;
use crate::rng::Rng;

const USERS: u64 = 3_000_000;
const ITEMS: u64 = 300_000;
const SITES: u64 = 20_000;
const GENDERS: u64 = 2;
const AGES: u64 = 8;
const CITIES: u64 = 200;
const DEVICES: u64 = 30;
const SELLERS: u64 = 20_000;
const BRANDS: u64 = 1000;
const CATEGORIES: u64 = 30;

/// How many values each field has, and the standard deviation of its true linear weights.
const FIELDS: [(u64, f32); 14] = [
    (USERS, 0.5),
    (ITEMS, 0.5),
    (SITES, 0.4),
    (GENDERS, 0.1),
    (AGES, 0.1),
    (CITIES, 0.2),
    (DEVICES, 0.1),
    (SELLERS, 0.3),
    (BRANDS, 0.3),
    (CATEGORIES, 0.2),
    (ITEMS * AGES, 0.15),
    (BRANDS * CITIES, 0.1),
    (SITES * CATEGORIES, 0.1),
    (USERS * CATEGORIES, 0.1),
];
/// The fields that truly interact: item and age, brand and city, site and category, user and category,
/// seller and device.
const PAIRS: [(usize, usize); 5] = [(1, 4), (8, 5), (2, 9), (0, 9), (7, 6)];
const PAIR_WEIGHT: f32 = 0.2;
const BIAS: f32 = -1.6;

/// A visit has this many samples on average, scattered over [`VISIT_SPAN`] of its worker's.
const VISIT_SAMPLES: u64 = 8;
const VISIT_SPAN: u64 = 2048;

pub(super) struct Shop {
    users: Zipf,
    items: Zipf,
    sites: Zipf,
    seed: u64,
    /// Counts this stream's samples from a random start, so that no two streams share a visit.
    position: Option<u64>,
}

pub(super) fn row_count() -> u64 {
    FIELDS.iter().map(|(values, _)| values).sum()
}

impl Shop {
    pub(super) fn new(seed: u64) -> Self {
        let (users, items, sites) = (Zipf::new(USERS, 0.7), Zipf::new(ITEMS, 1.05), Zipf::new(SITES, 1.05));
        Self { users, items, sites, seed: mix(seed), position: None }
    }

    /// A fixed attribute of a user, an item, a seller or a brand. It is a value of the given field.
    fn attribute(&self, owner: u64, field: usize) -> u64 {
        mix(mix(self.seed ^ field as u64).wrapping_add(owner)) % FIELDS[field].0
    }
}

impl Generator for Shop {
    fn width(&self) -> usize {
        FIELDS.len()
    }

    fn draw(&mut self, now: Moment, rng: &mut Rng, ids: &mut Vec<u64>) {
        let position = self.position.get_or_insert_with(|| rng.bits() >> 1);
        *position += 1;
        let mut visit = Rng::new((*position + rng.bits() % VISIT_SPAN) / VISIT_SAMPLES);
        let (user, site) = (self.users.rank(visit.bits()), self.sites.rank(visit.bits()));
        let [gender, age, city, device] = [3, 4, 5, 6].map(|field| self.attribute(user, field));

        let item = self.items.rank(rng.bits());
        let seller = self.attribute(item, 7);
        let brand = self.attribute(seller, 8);
        let category = self.attribute(brand, 9);

        #[rustfmt::skip]
        let values = [
            user, item, site, gender, age, city, device, seller, brand, category,
            item * AGES + age, brand * CITIES + city, site * CATEGORIES + category, user * CATEGORIES + category,
        ];
        append_fields(now, values, FIELDS.map(|(values, _)| values), ids);
    }

    fn logit(&self, ids: &[u64], hidden: HiddenRows) -> f32 {
        let rows: [_; FIELDS.len()] = std::array::from_fn(|field| hidden.row(ids[field]));
        let linear: f32 = rows.iter().zip(FIELDS).map(|(row, (_, spread))| spread * row[0]).sum();
        let dot = |(a, b): (usize, usize)| (1..5).map(|i| rows[a][i] * rows[b][i]).sum::<f32>();
        BIAS + linear + PAIR_WEIGHT * PAIRS.into_iter().map(dot).sum::<f32>()
    }

    fn expected_rows(&self, samples: f64) -> f64 {
        let visits = samples.min((samples + VISIT_SPAN as f64) / VISIT_SAMPLES as f64);
        let crossed = |zipf: &Zipf, values: u64| values as f64 * zipf.expected_rows(samples / values as f64);
        let items = self.items.expected_rows(samples);
        let plain = self.users.expected_rows(visits) + items + self.sites.expected_rows(visits);
        let derived =
            items.min(SELLERS as f64) + items.min(BRANDS as f64) + samples.min((BRANDS * CITIES) as f64);
        plain
            + derived
            + crossed(&self.items, AGES)
            + crossed(&self.sites, CATEGORIES)
            + crossed(&self.users, CATEGORIES)
    }
}
