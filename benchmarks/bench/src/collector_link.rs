//! A worker's blocking link to its collector.

use std::io::ErrorKind;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use embank_link::{Error, Link, Security};
use embank_wire::Role;
use tokio::runtime::Runtime;

use crate::protocol::{self, FromWorker, ToWorker};

/// Workers on other machines may start before their collector.
const JOIN_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) struct CollectorLink {
    link: Link,
    runtime: Runtime,
}

impl CollectorLink {
    pub(crate) fn connect(address: &str, security: &Security) -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (security, started) = (protocol::security_for(address, security)?, Instant::now());
        loop {
            let error = match runtime.block_on(embank_link::connect(address, &security, Role::Worker)) {
                Ok(link) => return Ok(Self { link, runtime }),
                Err(error) => error,
            };
            let is_final = match &error {
                // On one machine the collector listens first, so it has died.
                Error::Io(error) => {
                    error.kind() == ErrorKind::ConnectionRefused && protocol::is_local(address)
                }
                error => matches!(error, Error::Denied(_) | Error::Settings(_)),
            };
            if is_final || started.elapsed() > JOIN_TIMEOUT {
                return Err(error).with_context(|| format!("cannot join the run at {address}"));
            }
            std::thread::sleep(Duration::from_millis(250));
        }
    }

    pub(crate) fn send(&mut self, message: &FromWorker) -> Result<()> {
        self.runtime.block_on(self.link.sender.send(message)).context("the collector has gone")
    }

    pub(crate) fn receive(&mut self) -> Result<ToWorker> {
        self.runtime.block_on(self.link.receiver.receive()).context("the collector has gone")
    }

    /// Sends a message, and waits until the collector says to go on.
    pub(crate) fn ask(&mut self, message: &FromWorker) -> Result<ToWorker> {
        self.send(message)?;
        self.receive()
    }
}
