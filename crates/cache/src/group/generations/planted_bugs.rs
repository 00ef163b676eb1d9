//! Code that only deliberate bugs run. See the `planted` crate.

use super::{Claim, Generations, Handle};

pub(super) fn forget_claims(generations: &mut Generations, tables: &[Handle]) {
    tables.iter().for_each(|&table| generations.standing(table).claims.fill((Claim::None, 0)));
}
