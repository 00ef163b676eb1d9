//! The handshakes that are under way, and which of them gives way to a newcomer.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::IpAddr;
use std::time::Duration;

use tokio::time::Instant;

/// How many handshakes run at once while callers finish them. More would delay a node's other work.
const USUAL_PLACES: usize = 256;
/// How long each of those may take before it has to give way.
const GRACE: Duration = Duration::from_millis(250);
/// How many run at once among callers who do not finish theirs.
pub(crate) const MAX_PLACES: usize = 1024;
/// So many of those are worked off in a second, which is twice what the kernel queues.
const BESIEGED_DROPS_PER_S: u32 = 8192;

/// A handshake. Later ones have higher numbers.
pub(crate) type Ticket = (IpAddr, u64);

pub(crate) struct Pending<T> {
    places: usize,
    count: usize,
    last_number: u64,
    by_host: HashMap<IpAddr, BTreeMap<u64, (Instant, T)>>,
    /// Each host's count and oldest handshake. The last is the next to give way.
    hosts: BTreeSet<(usize, Reverse<u64>, IpAddr)>,
    /// By how many the dropped handshakes outnumber the successful ones, since there was last room to spare.
    excess_drops: usize,
}

impl<T> Pending<T> {
    /// Never holds more than so many `places`.
    pub fn new(places: usize) -> Self {
        let (by_host, hosts) = Default::default();
        Self { places, count: 0, last_number: 0, by_host, hosts, excess_drops: 0 }
    }

    /// When there is room for a newcomer, if that takes dropping another.
    pub fn full_until(&self) -> Option<Instant> {
        let (places, grace) = match self.excess_drops >= self.usual_places() {
            true => (self.places, Duration::from_secs(1) * self.places as u32 / BESIEGED_DROPS_PER_S),
            false => (self.usual_places(), GRACE),
        };
        let (_, Reverse(oldest), host) = self.hosts.last().filter(|_| self.count >= places)?;
        Some(self.by_host[host][oldest].0 + grace)
    }

    /// Takes out the oldest handshake of the host that has the most.
    pub fn drop_one(&mut self) -> Option<T> {
        let &(_, Reverse(oldest), host) = self.hosts.last()?;
        self.excess_drops = (self.excess_drops + 1).min(2 * self.usual_places());
        self.take((host, oldest))
    }

    pub fn add(&mut self, now: Instant, host: IpAddr, start: impl FnOnce(Ticket) -> T) {
        (self.last_number, self.count) = (self.last_number + 1, self.count + 1);
        let number = self.last_number;
        self.change(host, |own| own.insert(number, (now, start((host, number)))));
    }

    /// Notes that a handshake has ended by itself.
    pub fn end(&mut self, ticket: Ticket, has_succeeded: bool) {
        self.take(ticket);
        self.excess_drops = self.excess_drops.saturating_sub(has_succeeded.into());
        if self.count < self.usual_places() / 2 {
            self.excess_drops = 0;
        }
    }

    fn usual_places(&self) -> usize {
        self.places.min(USUAL_PLACES)
    }

    fn take(&mut self, (host, number): Ticket) -> Option<T> {
        let (_, taken) = self.change(host, |own| own.remove(&number))?;
        self.count -= 1;
        Some(taken)
    }

    fn change<R>(&mut self, host: IpAddr, change: impl FnOnce(&mut BTreeMap<u64, (Instant, T)>) -> R) -> R {
        let rank = |own: &BTreeMap<u64, _>| Some((own.len(), Reverse(*own.first_key_value()?.0), host));
        let own = self.by_host.entry(host).or_default();
        if let Some(before) = rank(own) {
            self.hosts.remove(&before);
        }
        let result = change(own);
        match rank(own) {
            Some(after) => _ = self.hosts.insert(after),
            None => _ = self.by_host.remove(&host),
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Accepts a caller as soon as it may, and returns whom that has dropped.
    fn accept(pending: &mut Pending<Ticket>, now: &mut Instant, host: u32) -> Option<Ticket> {
        let dropped = pending.full_until().and_then(|then| {
            *now = then.max(*now);
            pending.drop_one()
        });
        pending.add(*now, IpAddr::V4(host.into()), |ticket| ticket);
        assert!(pending.count <= pending.places);
        dropped
    }

    #[test]
    fn a_kernels_queue_of_idle_connections_is_worked_off_in_under_a_second() {
        for (places, hosts) in [(MAX_PLACES, 1), (MAX_PLACES, 5000), (32, 1), (32, 7)] {
            let began = Instant::now();
            let (mut pending, mut now) = (Pending::new(places), began);
            (0..4096 + places as u32).for_each(|it| _ = accept(&mut pending, &mut now, it % hosts));
            assert!(now - began < Duration::from_secs(1), "{places} places took {:?}", now - began);
        }
    }

    #[test]
    fn one_hosts_connections_never_drop_those_of_another() {
        let (mut pending, mut now) = (Pending::new(MAX_PLACES), Instant::now());
        (0..100).for_each(|_| _ = accept(&mut pending, &mut now, 1));
        let dropped = Vec::from_iter((0..10_000).filter_map(|_| accept(&mut pending, &mut now, 2)));
        assert!(dropped.len() > 8000 && dropped.iter().all(|(host, _)| *host == IpAddr::V4(2.into())));
    }

    #[test]
    fn callers_have_their_whole_grace_again_once_the_idle_ones_are_gone() {
        let (mut pending, mut now) = (Pending::new(MAX_PLACES), Instant::now());
        (0..5000).for_each(|_| _ = accept(&mut pending, &mut now, 1));
        (1..=5000).for_each(|number| pending.end((IpAddr::V4(1.into()), number), false));
        (0..USUAL_PLACES).for_each(|_| _ = accept(&mut pending, &mut now, 2));
        assert_eq!(pending.full_until(), Some(now + GRACE));
    }
}
