//! The part of a step's barrier that stays within a host.
//!
//! Hundreds of workers that each ask one collector would measure its network card. So on many machines a host's
//! workers meet first, as in an all-reduce, and only the first of them goes on to the collector.

use std::io::{Read, Write};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};

use anyhow::Result;

pub(crate) struct HostBarrier {
    address: SocketAddr,
    /// Only the host's first worker has one.
    listener: Option<UnixListener>,
    others: usize,
    streams: Vec<UnixStream>,
}

impl HostBarrier {
    /// All of the host's `workers` must have called this before any of them calls `meet`.
    pub(crate) fn new(name: &str, is_first: bool, workers: usize) -> Result<Self> {
        let address = SocketAddr::from_abstract_name(name)?;
        let listener = is_first.then(|| UnixListener::bind_addr(&address)).transpose()?;
        Ok(Self { address, listener, others: workers - 1, streams: Vec::new() })
    }

    /// Returns once all of the host's workers have come, and the first has then met the other hosts.
    pub(crate) fn meet(&mut self, meet_hosts: impl FnOnce() -> Result<()>) -> Result<()> {
        let Some(listener) = &self.listener else {
            if self.streams.is_empty() {
                self.streams.push(UnixStream::connect_addr(&self.address)?);
            }
            self.streams[0].write_all(&[0])?;
            return Ok(self.streams[0].read_exact(&mut [0])?);
        };
        while self.streams.len() < self.others {
            self.streams.push(listener.accept()?.0);
        }
        self.streams.iter_mut().try_for_each(|it| it.read_exact(&mut [0]))?;
        meet_hosts()?;
        Ok(self.streams.iter_mut().try_for_each(|it| it.write_all(&[0]))?)
    }
}
