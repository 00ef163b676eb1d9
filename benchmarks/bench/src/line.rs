//! A worker's blocking link to its collector.

use std::io::ErrorKind;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use embank_link::{Error, Link, Security};
use embank_wire::Role;
use tokio::runtime::Runtime;

use crate::protocol::{self, Note, Order};

/// Workers on other machines may start before their collector.
const JOIN_PATIENCE: Duration = Duration::from_secs(60);

pub(crate) struct Line {
    link: Link,
    runtime: Runtime,
}

impl Line {
    pub(crate) fn connect(address: &str, security: &Security) -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (security, started) = (protocol::security_for(address, security), Instant::now());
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
            if is_final || started.elapsed() > JOIN_PATIENCE {
                return Err(error).with_context(|| format!("cannot join the run at {address}"));
            }
            std::thread::sleep(Duration::from_millis(250));
        }
    }

    pub(crate) fn send(&mut self, note: &Note) -> Result<()> {
        self.runtime.block_on(self.link.sender.send(note)).context("the collector has gone")
    }

    pub(crate) fn receive(&mut self) -> Result<Order> {
        self.runtime.block_on(self.link.receiver.receive()).context("the collector has gone")
    }

    /// Sends a note, and waits until the collector says to go on.
    pub(crate) fn ask(&mut self, note: &Note) -> Result<()> {
        self.send(note)?;
        self.receive().map(drop)
    }
}
