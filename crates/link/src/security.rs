//! A process's tokens and certificates, and the rules that they imply.
//!
//! There are three plain tokens. Nodes and operators hold the operator's, trainers the workers', and whoever only looks
//! rows up the readers'. A team has a [signed one](crate::tokens), which holds only in some namespaces.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use embank_wire::{
    Access, CoordinatorNames, Denial, Grant, Hello, Message, Namespace, Permit, Reach, Revocations, Secret,
    TokenId,
};

use crate::secrets::{MAX_TOKEN_BYTES, Secrets, Source, parse_tokens};
use crate::{Error, tls, tokens};

/// The largest frame that is read from a peer who has not proved anything yet.
pub(crate) const MAX_HELLO_BYTES: usize = 4 << 10;
/// How often the token of an open connection is judged anew.
const RECHECK_INTERVAL: Duration = Duration::from_secs(3);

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
    /// A file with this process's token, in place of EMBANK_TOKEN. Nodes hold the operator's
    #[arg(long, env = "EMBANK_TOKEN_FILE", value_name = "FILE")]
    pub token_file: Option<PathBuf>,
    // Off by default, as is EMBANK_WORKER_TOKEN. Gain: trainers need not hold the operator's token, which can
    // drop tables, restore and act as a node. Not measured.
    // Why off: it restricts nothing unless there is an operator's token too.
    // Turn on: on a real cluster, as docs/operate/deployment.md does.
    // Journal: journal/design/security.md.
    /// On nodes: a file with the token that is good only for training, in place of EMBANK_WORKER_TOKEN
    #[arg(long, env = "EMBANK_WORKER_TOKEN_FILE", value_name = "FILE")]
    pub worker_token_file: Option<PathBuf>,
    // Off by default, as is EMBANK_READER_TOKEN. Gain: evaluators and callers of `embank serve` cannot change a
    // row. Not measured.
    // Why off: it restricts nothing unless there is an operator's token too.
    // Turn on: if anyone looks rows up who does not train.
    // Journal: journal/design/security.md.
    /// On nodes: a file with the token that may only read, in place of EMBANK_READER_TOKEN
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
    pub(crate) source: Arc<Source>,
    namespace: Namespace,
}

impl SecurityArgs {
    /// Reads the files named, which it does again whenever they are needed. A token that has no file comes from the
    /// environment.
    pub fn load(&self) -> Result<Security, Error> {
        Ok(Security {
            source: Source::new(self.clone(), Secrets::load(self)?),
            namespace: Namespace::default(),
        })
    }

    pub(crate) fn files(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        let Self { token_file, worker_token_file, reader_token_file, tls_ca, tls_cert, tls_key, .. } = self;
        [token_file, worker_token_file, reader_token_file, tls_ca, tls_cert, tls_key].into_iter().flatten()
    }
}

impl Security {
    /// The same, but calling with `token`.
    pub fn with_token(self, token: &str) -> Result<Self, Error> {
        let own = parse_tokens(token, "the token")?;
        Ok(self.changed(|args, secrets| (args.token_file, secrets.own) = (None, own)))
    }

    /// The same, but calling in `namespace`.
    pub fn in_namespace(self, namespace: Namespace) -> Self {
        Self { namespace, ..self }
    }

    /// The one that it calls in.
    pub fn namespace(&self) -> &Namespace {
        &self.namespace
    }

    /// The same for a process that changes nothing, and so needs no operator's token in order to ask for another.
    pub fn for_reading_only(self) -> Self {
        self.changed(|args, Secrets { own, workers, readers, .. }| {
            for (tokens, file) in
                [(workers, &mut args.worker_token_file), (readers, &mut args.reader_token_file)]
            {
                if own.is_empty() {
                    (*own, args.token_file) = (std::mem::take(tokens), file.take());
                }
            }
        })
    }

    /// Whether `token` is one of its own, each of which may look rows up.
    pub async fn may_read(&self, token: &str) -> bool {
        self.source.fresh_secrets().await.access_of(&Secret(token.into())).is_some()
    }

    /// That one of its tokens which is good for the least.
    pub fn weakest_token(&self) -> Option<Secret> {
        let secrets = self.source.secrets();
        secrets.readers.first().or(secrets.workers.first()).or(secrets.own.first()).cloned()
    }

    /// A team's token, signed with this process's own. Nodes take it only if that is the operator's.
    pub fn sign(&self, grant: &Grant) -> Result<Secret, Error> {
        const LEAST_SIGNER_BYTES: usize = 24;
        let secrets = self.source.secrets();
        let signer =
            secrets.own.first().filter(|it| tokens::claims_of(&it.0).is_none()).ok_or_else(|| {
                Error::Settings(
                    "the operator's token signs the others: put it in EMBANK_TOKEN, or pass --token-file"
                        .into(),
                )
            })?;
        if signer.0.len() < LEAST_SIGNER_BYTES {
            tracing::warn!(
                "the operator's token is short, and whoever has a token that it has signed can try to guess it"
            );
        }
        Some(tokens::sign(grant, signer))
            .filter(|token| token.0.len() <= MAX_TOKEN_BYTES)
            .ok_or_else(|| Error::Settings("the token would be too long: name fewer namespaces".into()))
    }

    /// Refuses the tokens on a map's list from now on.
    pub fn add_revoked(&self, revoked: impl IntoIterator<Item = TokenId>) {
        self.source.revoked.lock().ids.extend(revoked);
    }

    /// Says that [`Self::add_revoked`] has had the newest map's list. Until then a node admits no signed token.
    pub fn know_all_revoked(&self) {
        self.source.revoked.lock().is_complete = true;
    }

    /// The `revoked` tokens, with a proof for every cluster that has one of this node's signers.
    pub fn sign_revocations(&self, revoked: Vec<TokenId>) -> Revocations {
        let secrets = self.source.secrets();
        let signers = secrets.own.iter().filter(|_| !revoked.is_empty());
        Revocations { proofs: signers.map(|it| tokens::prove_revoked(&revoked, it)).collect(), revoked }
    }

    /// Whether one of this node's signers has vouched for the list. If none has, the node takes none of its tokens either.
    pub fn has_signed(&self, Revocations { revoked, proofs }: &Revocations) -> bool {
        let is_proved = |signer| proofs.iter().any(|proof| tokens::is_proof(proof, revoked, signer));
        self.source.secrets().own.iter().any(is_proved)
    }

    /// Refuses a certificate, now or later, that those who dial this node at `address` would refuse for its names.
    pub fn check_advertised(&self, address: &str) -> Result<(), Error> {
        let _ = self.source.advertised.set(address.into());
        self.source.secrets().certificate.as_ref().map_or(Ok(()), |own| tls::check_name(own, address))
    }

    /// Has a server turn away the callers whom another cluster's coordinators have sent.
    pub fn set_coordinators(&self, addresses: &[String]) {
        let _ = self.source.own_coordinators.set(CoordinatorNames::of(addresses));
    }

    /// Notes the `names` in a coordinator's routes. Returns whether this caller knows any now, without which no server takes it.
    pub fn note_routes(&self, names: &CoordinatorNames) -> bool {
        let mut routed_by = self.source.routed_by.lock();
        let known = routed_by.get_or_insert_default();
        known.add(names);
        !known.is_empty()
    }

    pub(crate) fn check_routed_here(&self, hello: &Hello) -> Result<(), Error> {
        match self.source.own_coordinators.get().zip(hello.coordinators.as_ref()) {
            // It dials again, by when its routes may lead to its own cluster.
            Some((own, theirs)) if !own.meet(theirs) => Err(Error::Closed),
            _ => Ok(()),
        }
    }

    pub(crate) fn check_listening(&self, address: SocketAddr) -> Result<(), Error> {
        let (refuse, secrets) = (|why: &str| Err(Error::Settings(why.into())), self.source.secrets());
        let protected = !secrets.own.is_empty() && secrets.tls_server.is_some();
        if secrets.tls_client.is_some() && secrets.tls_server.is_none() {
            return refuse("a node that uses TLS needs --tls-cert and --tls-key as well as --tls-ca");
        }
        secrets.check_tokens()?;
        if !(protected || self.source.args.insecure || address.ip().is_loopback()) {
            return refuse(&format!(
                "anyone who can reach {address} could use every table: set EMBANK_TOKEN and \
                 pass --tls-cert, --tls-key and --tls-ca, or pass --insecure if the network is yours alone"
            ));
        }
        Ok(())
    }

    /// With no token, only this process's user and root may call. The caller at `peer` has dialled `own`.
    #[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
    pub fn admits_user(&self, peer: SocketAddr, own: SocketAddr) -> bool {
        #[cfg(target_os = "linux")]
        if self.source.secrets().own.is_empty() && !self.source.args.insecure {
            return crate::local_user::is_trusted(peer, own);
        }
        true
    }

    /// What the caller may do, or why it may not have the role that it asks for.
    pub(crate) fn authenticate(&self, Hello { role, token, namespace, .. }: &Hello) -> Result<Permit, Error> {
        let [readers, workers, missing, wrong, expired, revoked, _] = TOKEN_REFUSALS;
        let (deny, secrets) = (|why: &str| Error::Denied(why.into()), self.source.secrets());
        let permit = match secrets.access_of(token) {
            Some(access) => Permit::plain(access, namespace.clone()),
            None if token.0.is_empty() => return Err(deny(missing)),
            None => {
                let grant =
                    secrets.own.iter().find_map(|it| tokens::verify(token, it)).ok_or_else(|| deny(wrong))?;
                match &*self.source.revoked.lock() {
                    _ if grant.id.expires <= tokens::unix_seconds() => return Err(deny(expired)),
                    known if known.ids.contains(&grant.id) => return Err(deny(revoked)),
                    known if known.is_complete => Permit::granted(grant, namespace.clone()),
                    // The caller dials again, by when the newest map may have come.
                    _ => return Err(Error::Closed),
                }
            }
        };
        match permit.check(Message::Hello(*role), &Reach::default()) {
            Ok(()) => Ok(permit),
            Err(Denial::Forbidden(why)) if permit.grant.is_some() => Err(Error::Denied(why)),
            Err(_) => Err(deny(if permit.access == Access::Reader { readers } else { workers })),
        }
    }

    /// Ends once a caller who has said `hello` would no longer get its `permit`, if that can ever be so.
    pub(crate) fn lapse_of(
        &self,
        hello: Hello,
        permit: &Permit,
    ) -> Option<impl Future<Output = Error> + use<>> {
        let (security, mut args, access) = (self.clone(), self.source.args.clone(), permit.access);
        let can_lapse = permit.grant.is_some() || args.files().next().is_some();
        can_lapse.then_some(async move {
            loop {
                tokio::time::sleep(RECHECK_INTERVAL).await;
                security.source.fresh_secrets().await;
                match security.authenticate(&hello) {
                    Ok(now) if now.access >= access => {}
                    Ok(_) => return Error::Denied("the token is now good for less".into()),
                    Err(why) => return why,
                }
            }
        })
    }

    fn changed(self, change: impl FnOnce(&mut SecurityArgs, &mut Secrets)) -> Self {
        let (mut args, mut secrets) = (self.source.args.clone(), Secrets::clone(&self.source.secrets()));
        change(&mut args, &mut secrets);
        Self { source: Source::new(args, secrets), ..self }
    }
}

impl std::fmt::Debug for Security {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let secrets = self.source.secrets();
        let (token, tls) = (!secrets.own.is_empty(), secrets.tls_client.is_some());
        f.debug_struct("Security").field("token", &token).field("tls", &tls).finish_non_exhaustive()
    }
}

/// Whatever a node says when it refuses a token has one of these in it.
pub(crate) const TOKEN_REFUSALS: [&str; 7] = [
    "this token may only read",
    "this needs the operator's token, and the workers' token was given",
    "the cluster needs a token: set EMBANK_TOKEN",
    "the token is wrong",
    "the token has expired",
    "the token has been revoked",
    "this token may not",
];
