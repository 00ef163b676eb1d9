//! The leases that a replica has granted as a follower. It must wait them out before it leads.
//!
//! Each primary's lease is kept apart. A third holder may follow a new primary while the last one still reads under its
//! lease, and that lease must stand even if the new primary gives its own back.

use std::collections::BTreeMap;

use embank_wire::{Epoch, ServerId, Time};

/// For each primary: the last epoch in which it was granted a lease, and when its leases end.
#[derive(Default)]
pub(crate) struct Grants(BTreeMap<ServerId, (Epoch, Time)>);

impl Grants {
    /// A shorter lease does not take back a longer one.
    pub fn grant(&mut self, now: Time, primary: ServerId, epoch: Epoch, until: Time) {
        let granted = self.0.entry(primary).or_insert((epoch, until));
        *granted = (epoch, until.max(granted.1));
        self.0.retain(|_, &mut (_, end)| now < end);
    }

    /// Notes that `primary` has left `epoch`, and so all earlier ones.
    pub fn release(&mut self, primary: ServerId, epoch: Epoch) {
        self.0.retain(|&server, &mut (granted, _)| (server, granted) != (primary, epoch));
    }

    /// When the last lease ends, if any is still running.
    pub fn end(&self, now: Time) -> Option<Time> {
        self.0.values().map(|&(_, until)| until).max().filter(|&until| now < until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_primary_gives_back_only_its_own_lease() {
        let (mut grants, [old, new]) = (Grants::default(), [1, 2].map(ServerId));
        grants.grant(Time(0), old, Epoch(1), Time(100));
        grants.grant(Time(10), new, Epoch(2), Time(110));
        grants.release(new, Epoch(2));
        assert_eq!([20, 100].map(|now| grants.end(Time(now))), [Some(Time(100)), None]);
        grants.release(old, Epoch(1));
        assert_eq!(grants.end(Time(20)), None);
    }
}
