//! A process's tokens and certificates, and the rules that they imply.
//!
//! There is a token for each [`Access`]. Nodes and operators hold the operator's, trainers the workers', and whoever
//! only looks rows up the readers'.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use embank_wire::{Access, Hello, Secret};
use rustls::pki_types::CertificateDer;
use rustls::{ClientConfig, ServerConfig};
use subtle::ConstantTimeEq;

use crate::{Error, tls};

/// The largest frame that is read from a peer who has not proved anything yet.
pub(crate) const MAX_HELLO_BYTES: usize = 4 << 10;
const MAX_TOKEN_BYTES: usize = MAX_HELLO_BYTES / 2;

/// Where to find tokens and certificates. There is no flag for a token itself, because everyone on a
/// machine can read its command lines.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(about = None, long_about = None, next_help_heading = "Security")]
pub struct SecurityArgs {
    // Off by default, as is EMBANK_TOKEN. Gain: only holders of the token can use the cluster. Not measured.
    // Why off: a laptop user should not have to think about it, and without `--insecure` a node that has none
    // listens only on loopback.
    // Turn on: to listen beyond loopback, or to share the cluster with other users of the machine.
    // Journal: journal/design/security.md.
    /// A file with this process's token, unless EMBANK_TOKEN holds it. Nodes hold the operator's
    #[arg(long, env = "EMBANK_TOKEN_FILE", value_name = "FILE")]
    pub token_file: Option<PathBuf>,
    // Off by default, as is EMBANK_WORKER_TOKEN. Gain: trainers need not hold the operator's token, which can
    // drop tables, restore and act as a node. Not measured.
    // Why off: it restricts nothing unless there is an operator's token too.
    // Turn on: on a real cluster, as docs/operate/deployment.md does.
    // Journal: journal/design/security.md.
    /// On nodes: a file with the token that is good only for training, unless EMBANK_WORKER_TOKEN holds it
    #[arg(long, env = "EMBANK_WORKER_TOKEN_FILE", value_name = "FILE")]
    pub worker_token_file: Option<PathBuf>,
    // Off by default, as is EMBANK_READER_TOKEN. Gain: evaluators and callers of `embank serve` cannot change a
    // row. Not measured.
    // Why off: it restricts nothing unless there is an operator's token too.
    // Turn on: if anyone looks rows up who does not train.
    // Journal: journal/design/security.md.
    /// On nodes: a file with the token that may only read, unless EMBANK_READER_TOKEN holds it
    #[arg(long, env = "EMBANK_READER_TOKEN_FILE", value_name = "FILE")]
    pub reader_token_file: Option<PathBuf>,
    // TLS is off by default. Gain: secret links, and proof of the node to its caller. The gain is not
    // measured, but the cost is: 6% to 14% of samples/s where the processors are the limit (medians, `f32`
    // wire, at 046a21b).
    // Why off: it needs certificates, which a laptop user should not have to think about.
    // Turn on: to listen beyond loopback. Nodes then need `--tls-cert` and `--tls-key` too.
    // Journal: journal/design/security.md.
    /// The PEM certificate of the authority that signed the nodes' certificates. Turns TLS on
    #[arg(long, env = "EMBANK_TLS_CA", value_name = "FILE")]
    pub tls_ca: Option<PathBuf>,
    /// On nodes: the PEM certificate chain, valid for the host that the node advertises
    #[arg(long, env = "EMBANK_TLS_CERT", value_name = "FILE", requires_all = ["tls_key", "tls_ca"])]
    pub tls_cert: Option<PathBuf>,
    /// On nodes: the PEM private key of that certificate
    #[arg(long, env = "EMBANK_TLS_KEY", value_name = "FILE", requires = "tls_cert")]
    pub tls_key: Option<PathBuf>,
    // Off by default. Gain: a cluster of several machines with no certificates or tokens. Not measured, but
    // for the cost of TLS above.
    // Why off: whoever reaches the network could read or change the tables, or read etcd's password.
    // Turn on: only if all who can reach that network may do so.
    // Journal: journal/design/security.md, journal/bugs/cluster/etcd-password-in-the-clear.md.
    /// On nodes: admit other users and machines even without TLS and a token, and send etcd's password without TLS
    #[arg(long, env = "EMBANK_INSECURE")]
    pub insecure: bool,
}

/// What a process proves itself with and checks others against. The default has nothing.
#[derive(Clone, Default)]
pub struct Security {
    pub(crate) token: Option<Secret>,
    worker_token: Option<Secret>,
    reader_token: Option<Secret>,
    pub(crate) tls_client: Option<Arc<ClientConfig>>,
    pub(crate) tls_server: Option<Arc<ServerConfig>>,
    certificate: Option<CertificateDer<'static>>,
    insecure: bool,
}

impl SecurityArgs {
    /// Reads the files named. A token that has no file comes from the environment.
    pub fn load(&self) -> Result<Security, Error> {
        let files = self.tls_cert.as_deref().zip(self.tls_key.as_deref());
        let (tls_server, certificate) =
            files.map(|(cert, key)| tls::server_config(cert, key)).transpose()?.unzip();
        Ok(Security {
            token: find_token(self.token_file.as_deref(), "EMBANK_TOKEN")?,
            worker_token: find_token(self.worker_token_file.as_deref(), "EMBANK_WORKER_TOKEN")?,
            reader_token: find_token(self.reader_token_file.as_deref(), "EMBANK_READER_TOKEN")?,
            tls_client: self.tls_ca.as_deref().map(tls::client_config).transpose()?,
            tls_server,
            certificate,
            insecure: self.insecure,
        })
    }
}

impl Security {
    /// The same, but calling with `token`.
    pub fn with_token(self, token: &str) -> Result<Self, Error> {
        Ok(Self { token: Some(checked_token(token, "the token")?), ..self })
    }

    /// The same for a process that changes nothing, and so needs no operator's token in order to ask for another.
    pub fn for_reading_only(mut self) -> Self {
        self.token = self.token.or_else(|| self.worker_token.take()).or_else(|| self.reader_token.take());
        self
    }

    /// Whether a caller with this `token` may look rows up.
    pub fn may_read(&self, token: &str) -> bool {
        self.access_of(&Secret(token.into())).is_some()
    }

    /// That one of its tokens which is good for the least.
    pub fn weakest_token(&self) -> Option<&Secret> {
        self.reader_token.as_ref().or(self.worker_token.as_ref()).or(self.token.as_ref())
    }

    /// Refuses a certificate that those who dial this node at `address` would refuse for its names.
    pub fn check_advertised(&self, address: &str) -> Result<(), Error> {
        self.certificate.as_ref().map_or(Ok(()), |own| tls::check_name(own, address))
    }

    pub(crate) fn check_listening(&self, address: SocketAddr) -> Result<(), Error> {
        let refuse = |why: &str| Err(Error::Settings(why.into()));
        let protected = self.token.is_some() && self.tls_server.is_some();
        if self.tls_client.is_some() && self.tls_server.is_none() {
            refuse("a node that uses TLS needs --tls-cert and --tls-key as well as --tls-ca")
        } else if self
            .worker_token
            .as_ref()
            .is_some_and(|it| self.token.is_none() || is_same(&self.token, it))
        {
            refuse("a workers' token restricts nothing unless EMBANK_TOKEN is set to a different one")
        } else if self.reader_token.as_ref().is_some_and(|it| self.access_of(it) != Some(Access::Reader)) {
            refuse(
                "a readers' token restricts nothing unless EMBANK_TOKEN is set, and no other token is the same",
            )
        } else if !(protected || self.insecure || address.ip().is_loopback()) {
            refuse(&format!(
                "anyone who can reach {address} could use every table: set EMBANK_TOKEN and \
                 pass --tls-cert, --tls-key and --tls-ca, or pass --insecure if the network is yours alone"
            ))
        } else {
            Ok(())
        }
    }

    /// With no token, only this process's user and root may call. The caller at `peer` has dialled `own`.
    #[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
    pub fn admits_user(&self, peer: SocketAddr, own: SocketAddr) -> bool {
        #[cfg(target_os = "linux")]
        if self.token.is_none() && !self.insecure {
            return crate::local_user::is_trusted(peer, own);
        }
        true
    }

    /// What the caller may do, or why it may not have the role that it asks for.
    pub(crate) fn authenticate(
        &self,
        hello: &Hello,
        peer: SocketAddr,
        own: SocketAddr,
    ) -> Result<Access, &'static str> {
        if !self.admits_user(peer, own) {
            return Err(
                "a cluster with no token admits only the user who started it: to share it, start it with \
                 EMBANK_TOKEN set, or with EMBANK_INSECURE=true",
            );
        }
        let [readers, workers, missing, wrong] = TOKEN_REFUSALS;
        match self.access_of(&hello.token) {
            Some(access) if access >= hello.role.access() => Ok(access),
            Some(Access::Reader) => Err(readers),
            Some(_) => Err(workers),
            None if hello.token.0.is_empty() => Err(missing),
            None => Err(wrong),
        }
    }

    fn access_of(&self, token: &Secret) -> Option<Access> {
        if self.token.is_none() || is_same(&self.token, token) {
            Some(Access::Operator)
        } else if is_same(&self.worker_token, token) {
            Some(Access::Worker)
        } else {
            is_same(&self.reader_token, token).then_some(Access::Reader)
        }
    }
}

impl std::fmt::Debug for Security {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (token, tls) = (self.token.is_some(), self.tls_client.is_some());
        f.debug_struct("Security").field("token", &token).field("tls", &tls).finish_non_exhaustive()
    }
}

/// All that a node says when it refuses a token.
pub(crate) const TOKEN_REFUSALS: [&str; 4] = [
    "this token may only read",
    "this needs the operator's token, and the workers' token was given",
    "the cluster needs a token: set EMBANK_TOKEN",
    "the token is wrong",
];

/// Takes as long wherever the tokens first differ.
fn is_same(expected: &Option<Secret>, given: &Secret) -> bool {
    expected.as_ref().is_some_and(|expected| expected.0.as_bytes().ct_eq(given.0.as_bytes()).into())
}

fn find_token(file: Option<&Path>, variable: &str) -> Result<Option<Secret>, Error> {
    let Some(file) = file else {
        return std::env::var_os(variable)
            .map(|token| checked_token(&token.to_string_lossy(), variable))
            .transpose();
    };
    let name = file.display().to_string();
    let token = std::fs::read_to_string(file)
        .map_err(|error| Error::Settings(format!("cannot read {name}: {error}")))?;
    checked_token(&token, &name).map(Some)
}

/// An empty token is an error, not "no token": a secret that failed to load must not open a cluster.
fn checked_token(token: &str, source: &str) -> Result<Secret, Error> {
    let token = token.trim_start_matches('\u{feff}').trim();
    if token.is_empty() || token.len() > MAX_TOKEN_BYTES {
        return Err(Error::Settings(format!("{source} must hold from 1 to {MAX_TOKEN_BYTES} bytes")));
    }
    Ok(Secret(token.into()))
}
