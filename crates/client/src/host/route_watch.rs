//! Follows the routes through whichever coordinator is alive, and reports to it in return.
//!
//! Nothing else depends on this: while no coordinator answers, the last routes stay in use, or a server's newer ones.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use embank_link::Link;
use embank_wire::Role;
use embank_wire::control::{Answer, Call};
use embank_wire::timings::ROUTES_HEARTBEAT;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use super::event::Event;
use super::shared::Shared;
use crate::error::{Error, Result, link_error};
use crate::options::backoff;

/// Three missed heartbeats. A coordinator may die with a primary, and then this is part of the stall.
const SILENCE_TIMEOUT: Duration = ROUTES_HEARTBEAT.saturating_mul(3);
/// How long a cache that has stopped tries to report its losses.
const LAST_REPORT_TIMEOUT: Duration = Duration::from_secs(1);

/// Sends the coordinators' news of the cluster to the router, for as long as the runtime lives.
pub(super) async fn watch(shared: Arc<Shared>, coordinators: Vec<String>, events: mpsc::Sender<Event>) {
    let mut watch = Watch { shared, events, failures: 0 };
    for address in coordinators.iter().cycle() {
        // Once all have failed, the fault is more likely slowness than silence.
        let rounds = watch.failures / coordinators.len() as u32;
        sleep(backoff(rounds)).await;
        let Err(error) =
            watch.follow(Deadline { address, limit: SILENCE_TIMEOUT * (1 + rounds.min(2)) }).await;
        watch.failures += 1;
        watch.tell(Event::Coordinator(Some(error.to_string()))).await;
    }
}

/// Reports any losses that are news, for a cache that has stopped. A trainer usually closes as soon as it hears of one.
pub(super) async fn report_last_losses(shared: &Shared, coordinators: &[String]) {
    let report = shared.reporter.lock().take(shared);
    let send = async |address: &str| -> Result<bool, embank_link::Error> {
        let mut link = embank_link::connect(address, &shared.options.security, Role::Worker).await?;
        link.sender.send(&Call::Watch).await?;
        let is_ours =
            matches!(link.receiver.receive().await?, Answer::Routes(it) if it.cluster == shared.cluster);
        if is_ours {
            link.sender.send(&report).await?;
        }
        Ok(is_ours)
    };
    if report.done.updates_lost == 0 {
        return;
    }
    for address in coordinators {
        if let Ok(Ok(true)) = timeout(LAST_REPORT_TIMEOUT / coordinators.len() as u32, send(address)).await {
            return;
        }
    }
}

struct Watch {
    shared: Arc<Shared>,
    events: mpsc::Sender<Event>,
    /// Connections since the last sign of life.
    failures: u32,
}

impl Watch {
    async fn follow(&mut self, with: Deadline<'_>) -> Result<Infallible> {
        let mut link = with
            .wait(embank_link::connect(with.address, &self.shared.options.security, Role::Worker))
            .await?;
        with.wait(link.sender.send(&Call::Watch)).await?;
        self.listen(&mut link, with).await
    }

    async fn listen(&mut self, link: &mut Link, with: Deadline<'_>) -> Result<Infallible> {
        loop {
            match with.wait(link.receiver.receive()).await? {
                Answer::Routes(routes) if routes.cluster == self.shared.cluster => {
                    let may_follow = self.shared.options.security.note_routes(&routes.coordinators);
                    self.tell(Event::Routes(routes)).await;
                    if !may_follow {
                        return Err(with.trouble("no server has reported to it yet"));
                    }
                    self.tell(Event::Coordinator(None)).await;
                }
                Answer::Routes(routes) => {
                    // A coordinator that has lost its map has another id too, but no shard is on a server.
                    if !routes.addresses.is_empty() {
                        self.tell(Event::Replaced).await;
                    }
                    return Err(with.trouble("it now belongs to another cluster"));
                }
                Answer::Alive => self.failures = 0,
                other => return Err(with.trouble(&format!("it answered {other:?}"))),
            }
            let report = self.shared.reporter.lock().poll(&self.shared);
            if let Some(report) = report {
                with.wait(link.sender.send(&report)).await?;
            }
        }
    }

    async fn tell(&self, event: Event) {
        // The router is gone only when the runtime is about to go too.
        let _ = self.events.send(event).await;
    }
}

/// How long to wait for each step with one coordinator.
struct Deadline<'a> {
    address: &'a str,
    limit: Duration,
}

impl Deadline<'_> {
    async fn wait<T>(&self, step: impl Future<Output = Result<T, embank_link::Error>>) -> Result<T> {
        let ended = timeout(self.limit, step).await.map_err(|_| self.trouble("it is silent"))?;
        ended.map_err(|error| link_error(self.address, error))
    }

    fn trouble(&self, why: &str) -> Error {
        Error::unavailable(format!("{}: {why}", self.address))
    }
}
