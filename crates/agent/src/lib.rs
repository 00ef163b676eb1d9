//! The agent: a process that holds one cache for all the trainers of one job on one host.
//!
//! The first trainer to [`connect`] starts it, the others find it by a name that follows from the job, and it
//! exits when the last has gone. It is an `embank_client::RunningHost` behind a Unix socket. Each connection has
//! a thread in the agent, and a block of shared memory for ids, rows and gradients. Trainers never touch the
//! cache's own memory or locks, so whatever happens to one of them stops only its own thread.
//!
//! `docs/shared-cache.md` describes it for users.

#[cfg(target_os = "linux")]
mod channel;
#[cfg(target_os = "linux")]
mod connection;
#[cfg(target_os = "linux")]
mod discovery;
#[cfg(target_os = "linux")]
mod memory;
#[cfg(target_os = "linux")]
mod process;
pub mod protocol;
#[cfg(target_os = "linux")]
mod remote;
pub mod service;

use std::ffi::OsString;
use std::path::PathBuf;
use std::sync::Arc;

use embank_cache::CacheConfig;
use embank_client::{Client, ControlClient, Error, Options, Result};
use embank_link::{Security, SecurityArgs};
use serde::{Deserialize, Serialize};

#[cfg(target_os = "linux")]
pub use self::process::{detach, serve};

/// With whom a trainer shares its cache, and how to start the agent.
#[derive(Clone)]
pub struct Sharing {
    /// Trainers of one user share a cache if they give the same job, cluster and [`CacheConfig`].
    pub job: String,
    /// The `embank` command: its program and any leading arguments.
    pub command: Vec<OsString>,
    /// What the agent proves itself with, if this trainer is the first.
    pub credentials: Credentials,
}

/// Where a trainer's token and certificate authority come from. What is missing is left to the environment.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Credentials {
    /// The token itself.
    pub token: Option<String>,
    /// A file that holds the token.
    pub token_file: Option<PathBuf>,
    /// The PEM file of the authority that signed the nodes' certificates.
    pub tls_ca: Option<PathBuf>,
}

impl Credentials {
    /// Reads the files.
    pub fn load(&self) -> Result<Security> {
        let Self { token, token_file, tls_ca } = self.clone();
        let loaded = SecurityArgs { token_file, tls_ca, ..SecurityArgs::default() }.load();
        let security = loaded.and_then(|it| token.iter().try_fold(it, |it, token| it.with_token(token)));
        security.map_err(|why| Error::Invalid(why.to_string()))
    }
}

/// Connects as [`Client::connect`] does, but shares the cache. Where that cannot be done the client gets a cache
/// of its own, and the reason is returned beside it.
pub fn connect(
    address: &str,
    options: Options,
    cache: CacheConfig,
    sharing: &Sharing,
) -> Result<(Client, Option<String>)> {
    let control = Arc::new(ControlClient::new(address, options.clone())?);
    let cluster = control.routes()?.cluster;
    let identity = protocol::Identity::new(&sharing.job, cluster, cache);
    #[cfg(target_os = "linux")]
    let joined = remote::AgentSession::join(identity, address, &options, sharing)?;
    #[cfg(not(target_os = "linux"))]
    let joined: Result<embank_client::Trainer, _> = Err((identity, "it needs Linux".to_owned()).1);
    match joined {
        Ok(session) => Ok((Client::with_session(control, Arc::new(session)), None)),
        Err(why) => Ok((Client::connect(address, options, cache)?, Some(why))),
    }
}
