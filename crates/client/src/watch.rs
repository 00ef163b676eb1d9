//! Follows the routes, through whichever coordinator is alive.
//!
//! Nothing else depends on this: while no coordinator answers, the last routes stay in use.

use std::time::Duration;

use embank_link::Security;
use embank_wire::control::{Answer, Call};
use embank_wire::{ClusterId, Role};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::error::{Error, Result};
use crate::options::backoff;
use crate::router::Event;

/// Three missed heartbeats. A coordinator may die with a primary, and then this is part of the stall.
const SILENCE: Duration = Duration::from_millis(1_500);

/// Sends every coordinator's news of `cluster` to the router, for as long as the runtime lives.
pub(crate) async fn watch(
    coordinators: Vec<String>,
    security: Security,
    cluster: ClusterId,
    events: mpsc::Sender<Event>,
) {
    let mut failures = 0;
    for address in coordinators.iter().cycle() {
        // Once all have failed, the fault is more likely slowness than silence.
        let rounds = failures / coordinators.len() as u32;
        sleep(backoff(rounds)).await;
        let follower = Follower { address, security: &security, cluster, events: &events };
        let Err(error) = follower.follow(SILENCE * (1 + rounds.min(2)), &mut failures).await;
        failures += 1;
        let _ = events.send(Event::Coordinator(Some(error.to_string()))).await;
    }
}

struct Follower<'a> {
    address: &'a str,
    security: &'a Security,
    cluster: ClusterId,
    events: &'a mpsc::Sender<Event>,
}

impl Follower<'_> {
    async fn follow(&self, patience: Duration, failures: &mut u32) -> Result<std::convert::Infallible> {
        let mut link =
            self.within(patience, embank_link::connect(self.address, self.security, Role::Worker)).await?;
        self.within(patience, link.sender.send(&Call::Watch)).await?;
        loop {
            match self.within(patience, link.receiver.receive()).await? {
                Answer::Routes(routes) if routes.cluster == self.cluster => {
                    let _ = self.events.send(Event::Routes(routes)).await;
                    let _ = self.events.send(Event::Coordinator(None)).await;
                }
                Answer::Routes(_) => return Err(self.trouble("it now belongs to another cluster")),
                Answer::Alive => *failures = 0,
                Answer::Unavailable(why) => return Err(self.trouble(&why)),
                other => return Err(self.trouble(&format!("it answered {other:?}"))),
            }
        }
    }

    async fn within<T>(
        &self,
        patience: Duration,
        step: impl Future<Output = Result<T, embank_link::Error>>,
    ) -> Result<T> {
        let ended = timeout(patience, step).await.map_err(|_| self.trouble("it is silent"))?;
        ended.map_err(|error| Error::at(self.address, error))
    }

    fn trouble(&self, why: &str) -> Error {
        Error::Unavailable(format!("{}: {why}", self.address))
    }
}
