//! Finds the paths to followers that carry pings, but no connection or no large packet.
//!
//! On a congested link one connection can stand still for half a minute, but of many new ones some get through at once.
//! So while a follower is stalled, its primary keeps opening new ones, and sends a full packet each way on them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use embank_placement::{FollowerStatus, Member, ReplicaReport};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use crate::server::Server;
use crate::server::connections::peers::echo;

const TRIES_PER_TIMEOUT: u32 = 2;
/// A path is broken once so many tries have begun since the last that succeeded. None is given up sooner than that.
const TRIES: u32 = 16;

#[derive(Default)]
pub(super) struct PathChecks(BTreeMap<Member, Check>);

struct Check {
    under_way: JoinSet<bool>,
    unanswered: u32,
    next_try: Instant,
}

impl PathChecks {
    /// Checks the paths to the followers of which these `replicas` complain, and no others.
    pub fn advance(&mut self, server: &Arc<Server>, replicas: &[ReplicaReport]) {
        let Some(map) = server.map() else { return };
        let followers = replicas.iter().flat_map(|replica| {
            let pair = map.shards.get(replica.shard.0 as usize).and_then(|placement| placement.newest());
            pair.into_iter().flat_map(|pair| replica.followers(pair))
        });
        let stalled =
            BTreeSet::from_iter(followers.filter(|it| it.1 == FollowerStatus::Stalled).map(|it| it.0));
        self.0.retain(|follower, _| stalled.contains(follower));
        let (now, gap) = (Instant::now(), map.settings.failure_timeout / TRIES_PER_TIMEOUT);
        for follower in stalled {
            let new = || Check { under_way: JoinSet::new(), unanswered: 0, next_try: now };
            let check = self.0.entry(follower).or_insert_with(new);
            while let Some(outcome) = check.under_way.try_join_next() {
                if matches!(outcome, Ok(true)) {
                    check.unanswered = 0;
                }
            }
            if now >= check.next_try {
                (check.next_try, check.unanswered) = (now + gap, check.unanswered + 1);
                let echo = timeout(gap * TRIES, echo(server.clone(), map.clone(), follower.server));
                check.under_way.spawn(async { matches!(echo.await, Ok(Ok(()))) });
            }
        }
    }

    pub fn is_broken(&self, follower: Member) -> bool {
        self.0.get(&follower).is_some_and(|check| check.unanswered > TRIES)
    }
}
