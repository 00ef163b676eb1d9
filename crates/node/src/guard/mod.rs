//! Stands between a caller and a node. It has every message [checked](Permit::check), and translates between the
//! names and numbers of the caller's namespace and the cluster's.
//!
//! For one of the three plain tokens in the root namespace there is nothing to translate, and it only compares two numbers.

mod aliases;
mod calls;
mod requests;

use std::sync::Arc;

use embank_placement::ClusterMap;
use embank_wire::{Denial, Message, Permit, Reach};

use self::aliases::Aliases;

/// The guard of one connection.
pub(crate) struct Guard {
    pub permit: Permit,
    reach: Reach,
    /// `None` in the root namespace, and while the map has no table in any other.
    aliases: Option<Box<Aliases>>,
    /// The map that the other two follow from.
    map: std::sync::Weak<ClusterMap>,
}

impl Guard {
    pub fn new(permit: Permit) -> Self {
        Self { permit, reach: Reach::default(), aliases: None, map: Default::default() }
    }

    /// Goes by the node's present `map` from now on.
    pub fn follow(&mut self, map: impl FnOnce() -> Option<Arc<ClusterMap>>) {
        if self.permit.sees_all() {
            return;
        }
        let Some(map) = map().filter(|map| Arc::as_ptr(map) != self.map.as_ptr()) else { return };
        self.reach = self.permit.reach(&map.catalog);
        self.aliases = Aliases::new(map.alias_key, &self.permit.namespace).map(Box::new);
        self.map = Arc::downgrade(&map);
    }

    #[inline]
    fn check(&self, message: Message<'_>) -> Result<(), Denial> {
        self.permit.check(message, &self.reach)
    }
}
