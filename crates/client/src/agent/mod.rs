//! The agent: a process that holds one cache for all the trainers of one job on one host.
//!
//! The first trainer that declares the job starts it, the others find it by a name that follows from the job, and it
//! exits when the last has gone. Each connection has a thread in the agent, and each trainer shares memory with it for
//! its own ids, rows and gradients. Trainers never touch the cache's own memory or locks, so none can corrupt it.
//!
//! `docs/guide/jobs.md` describes it for users.

#[cfg(target_os = "linux")]
mod channel;
#[cfg(target_os = "linux")]
mod connection;
#[cfg(target_os = "linux")]
mod discovery;
#[cfg(target_os = "linux")]
mod hot_rows;
pub mod loans;
#[cfg(target_os = "linux")]
mod memory;
#[cfg(target_os = "linux")]
mod note;
#[cfg(target_os = "linux")]
mod offer;
#[cfg(target_os = "linux")]
mod operands;
#[cfg(target_os = "linux")]
mod process;
pub mod protocol;
#[cfg(target_os = "linux")]
mod remote;
pub mod service;
#[cfg(target_os = "linux")]
mod wait;

use std::ffi::OsString;
use std::path::PathBuf;

use embank_link::{Security, SecurityArgs};
use serde::{Deserialize, Serialize};

#[cfg(target_os = "linux")]
pub use self::process::{detach, serve};
#[cfg(target_os = "linux")]
pub(crate) use self::remote::join;
use crate::error::{Error, Result};

/// How to start an agent.
#[derive(Clone, Default)]
pub struct AgentCommand {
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
    /// The one that it calls in.
    pub namespace: embank_wire::Namespace,
}

impl Credentials {
    /// Reads the files.
    pub fn load(&self) -> Result<Security> {
        let Self { token, token_file, tls_ca, namespace } = self.clone();
        let token_file = token_file.filter(|_| token.is_none());
        let loaded = SecurityArgs { token_file, tls_ca, ..SecurityArgs::default() }.load();
        let security = loaded.and_then(|it| token.iter().try_fold(it, |it, token| it.with_token(token)));
        security.map(|it| it.in_namespace(namespace)).map_err(|why| Error::Invalid(why.to_string()))
    }
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn join(
    _: &crate::caches::Caches,
    _: &embank_cache::JobSpec,
    _: embank_cache::Rank,
    _: &[crate::caches::TableKey],
    _: &AgentCommand,
) -> Result<std::sync::Arc<dyn crate::session::Session>> {
    Err(embank_wire::Cause::CannotShare("it needs Linux".into()).into())
}
