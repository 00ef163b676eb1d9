//! A process's tokens and certificates, which follow the files that they came from.
//!
//! A file may have several tokens, one on each line. The process accepts all of them, and shows the first. So a token is
//! changed by adding the new one everywhere, then putting it first, and then removing the old one.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use embank_wire::{Access, CoordinatorNames, Secret, TokenId};
use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;
use rustls::{ClientConfig, ServerConfig};
use subtle::ConstantTimeEq;

use crate::security::{MAX_HELLO_BYTES, SecurityArgs};
use crate::{Error, tls};

pub(crate) const MAX_TOKEN_BYTES: usize = MAX_HELLO_BYTES / 2;
/// The end of a long token that a tool has wrapped must not pass for a token of its own.
const LEAST_BYTES_AMONG_SEVERAL: usize = 12;
/// The files are read again when they are needed, and were last read longer ago than this.
const RELOAD_INTERVAL: Duration = Duration::from_secs(1);
/// The longest that a handshake waits for the files to be read again, as from a slow disk.
const RELOAD_TIMEOUT: Duration = Duration::from_millis(100);

/// What the files and the environment held at one time.
#[derive(Clone, Default)]
pub(crate) struct Secrets {
    /// The process's own tokens, which on a node are the operator's.
    pub own: Vec<Secret>,
    pub workers: Vec<Secret>,
    pub readers: Vec<Secret>,
    pub tls_client: Option<Arc<ClientConfig>>,
    pub tls_server: Option<Arc<ServerConfig>>,
    pub certificate: Option<CertificateDer<'static>>,
}

/// All that the copies of one [`crate::Security`] share.
#[derive(Default)]
pub(crate) struct Source {
    pub args: SecurityArgs,
    secrets: Mutex<Arc<Secrets>>,
    /// When the files were last read, and what was wrong with them. It is locked while they are.
    last_reload: Arc<tokio::sync::Mutex<(Option<Instant>, Vec<String>)>>,
    /// What a new certificate has to name.
    pub advertised: OnceLock<String>,
    pub revoked: Mutex<Revoked>,
    /// On a server, its own.
    pub own_coordinators: OnceLock<CoordinatorNames>,
    /// On a caller, those of all routes that it has had from coordinators.
    pub routed_by: Mutex<Option<CoordinatorNames>>,
}

/// The teams' tokens that any map has called revoked. An old map takes none back.
#[derive(Default)]
pub(crate) struct Revoked {
    pub ids: BTreeSet<TokenId>,
    /// Whether one of those maps was known to be the newest.
    pub is_complete: bool,
}

/// What is read, and can fail, by itself.
#[derive(Clone, Copy)]
enum Part {
    OwnTokens,
    WorkersTokens,
    ReadersTokens,
    Certificate,
    Authority,
}

/// The tokens come first, in the order of their rights.
const PARTS: [Part; 5] =
    [Part::OwnTokens, Part::WorkersTokens, Part::ReadersTokens, Part::Certificate, Part::Authority];

impl Secrets {
    pub fn load(args: &SecurityArgs) -> Result<Self, Error> {
        let unread = Self {
            own: from_environment(args.token_file.as_deref(), "EMBANK_TOKEN")?,
            workers: from_environment(args.worker_token_file.as_deref(), "EMBANK_WORKER_TOKEN")?,
            readers: from_environment(args.reader_token_file.as_deref(), "EMBANK_READER_TOKEN")?,
            ..Self::default()
        };
        PARTS.into_iter().try_fold(unread, |secrets, part| secrets.with_part(part, args, |_| true))
    }

    /// What one of the plain tokens is good for. Without any, everybody is an operator.
    pub fn access_of(&self, token: &Secret) -> Option<Access> {
        // The comparison takes the same time wherever two tokens first differ.
        let is_among = |all: &[Secret]| all.iter().any(|it| it.0.as_bytes().ct_eq(token.0.as_bytes()).into());
        if self.own.is_empty() || is_among(&self.own) {
            Some(Access::Operator)
        } else if is_among(&self.workers) {
            Some(Access::Worker)
        } else {
            is_among(&self.readers).then_some(Access::Reader)
        }
    }

    /// Refuses tokens that are good for more than they seem to be.
    pub fn check_tokens(&self) -> Result<(), Error> {
        let exceeds = |all: &[Secret], access| all.iter().any(|it| self.access_of(it) != Some(access));
        let why = if exceeds(&self.workers, Access::Worker) {
            "a workers' token restricts nothing unless EMBANK_TOKEN is set to a different one"
        } else if exceeds(&self.readers, Access::Reader) {
            "a readers' token restricts nothing unless EMBANK_TOKEN is set, and no other token is the same"
        } else {
            return Ok(());
        };
        Err(Error::Settings(why.into()))
    }

    /// Leaves each token in one file. A file that has taken a token which a sound one still has is unsound too,
    /// and keeps its `old` tokens. But what a sound file says of a token outranks what an unsound one used to say.
    fn settle_clashes(&mut self, old: &Self, was_read: [bool; 3]) {
        let old = [&old.own, &old.workers, &old.readers];
        let now = [&mut self.own, &mut self.workers, &mut self.readers];
        let has = |all: &[Secret], token: &Secret| all.iter().any(|it| it.0 == token.0);
        let is_elsewhere = |now: &[&mut Vec<Secret>; 3], is_sound: [bool; 3], at: usize, token: &Secret| {
            // The operator's tokens always hold, since a cluster without any is open.
            (0..3).any(|other| other != at && (other == 0 || is_sound[other]) && has(now[other], token))
        };
        let is_sound = [0, 1, 2].map(|at| {
            was_read[at] && now[at].iter().all(|it| has(old[at], it) || !is_elsewhere(&now, was_read, at, it))
        });
        for at in (0..3).filter(|&at| !is_sound[at]) {
            let holds = |it: &&Secret| at == 0 || !is_elsewhere(&now, is_sound, at, it);
            *now[at] = old[at].iter().filter(holds).cloned().collect();
        }
    }

    fn with_part(
        mut self,
        part: Part,
        args: &SecurityArgs,
        may_read: fn(&Path) -> bool,
    ) -> Result<Self, Error> {
        let file = |path: &Option<PathBuf>| path.clone().filter(|it| may_read(it));
        match part {
            Part::OwnTokens => read_tokens(file(&args.token_file), &mut self.own)?,
            Part::WorkersTokens => read_tokens(file(&args.worker_token_file), &mut self.workers)?,
            Part::ReadersTokens => read_tokens(file(&args.reader_token_file), &mut self.readers)?,
            Part::Certificate => {
                if let Some((cert, key)) = file(&args.tls_cert).zip(file(&args.tls_key)) {
                    (self.tls_server, self.certificate) = Some(tls::server_config(&cert, &key)?).unzip();
                }
            }
            Part::Authority => {
                if let Some(authority) = file(&args.tls_ca) {
                    self.tls_client = Some(tls::client_config(&authority)?);
                }
            }
        }
        Ok(self)
    }
}

fn read_tokens(file: Option<PathBuf>, tokens: &mut Vec<Secret>) -> Result<(), Error> {
    let Some(path) = file else { return Ok(()) };
    let name = path.display().to_string();
    let text = std::fs::read_to_string(&path)
        .map_err(|error| Error::Settings(format!("cannot read {name}: {error}")))?;
    *tokens = parse_tokens(&text, &name)?;
    Ok(())
}

impl Source {
    pub fn new(mut args: SecurityArgs, secrets: Secrets) -> Arc<Self> {
        // A trainer may change its working folder.
        args.files().for_each(|path| *path = std::path::absolute(&path).unwrap_or(path.clone()));
        let last_reload = args.files().next().map(|_| Instant::now());
        let (secrets, last_reload) = (Mutex::new(secrets.into()), Arc::new((last_reload, Vec::new()).into()));
        Arc::new(Self { args, secrets, last_reload, ..Self::default() })
    }

    pub fn secrets(&self) -> Arc<Secrets> {
        self.secrets.lock().clone()
    }

    /// The secrets, as the files had them a moment ago. While a file cannot be used, what it last had holds.
    pub async fn fresh_secrets(self: &Arc<Self>) -> Arc<Secrets> {
        if let Ok(mut last) = self.last_reload.clone().try_lock_owned()
            && last.0.is_some_and(|at| at.elapsed() >= RELOAD_INTERVAL)
        {
            let source = self.clone();
            let reloading = tokio::task::spawn_blocking(move || {
                let troubles = source.reload();
                for why in troubles.iter().filter(|it| !last.1.contains(it)) {
                    tracing::warn!(why, "keeping the earlier tokens or certificates of one file");
                }
                *last = (Some(Instant::now()), troubles);
            });
            let _ = tokio::time::timeout(RELOAD_TIMEOUT, reloading).await;
        }
        self.secrets()
    }

    /// Takes each file that is sound, and returns what is wrong with the others.
    fn reload(&self) -> Vec<String> {
        let check_name = |secrets: &Secrets| match secrets.certificate.as_ref().zip(self.advertised.get()) {
            Some((certificate, address)) => tls::check_name(certificate, address),
            None => Ok(()),
        };
        let (old, mut troubles) = (self.secrets(), Vec::new());
        let mut secrets = Secrets::clone(&old);
        let files = [&self.args.token_file, &self.args.worker_token_file, &self.args.reader_token_file];
        let mut is_sound = files.map(|it| it.as_deref().is_none_or(Path::is_file));
        for (at, part) in PARTS.into_iter().enumerate() {
            // A pipe can be read only once, and a file that has been deleted since the start was meant to be.
            let next = secrets.clone().with_part(part, &self.args, Path::is_file);
            match next.and_then(|it| check_name(&it).map(|()| it)) {
                Ok(next) => secrets = next,
                Err(why) => {
                    troubles.push(why.to_string());
                    if let Some(it) = is_sound.get_mut(at) {
                        *it = false;
                    }
                }
            }
        }
        troubles.extend(secrets.check_tokens().err().map(|it| it.to_string()));
        secrets.settle_clashes(&old, is_sound);
        *self.secrets.lock() = secrets.into();
        troubles
    }
}

/// The tokens in `variable`, unless the caller has named a `file` for them.
///
/// An environment that has both the variable and a file is refused: a guess could give a team the operator's rights.
fn from_environment(file: Option<&Path>, variable: &str) -> Result<Vec<Secret>, Error> {
    let file_variable = format!("{variable}_FILE");
    match (std::env::var_os(variable), file) {
        (Some(text), None) => parse_tokens(&text.to_string_lossy(), variable),
        (Some(_), Some(file)) if std::env::var_os(&file_variable).is_some_and(|it| it == file) => {
            Err(Error::Settings(format!("both {variable} and {file_variable} are set: unset one of them")))
        }
        _ => Ok(Vec::new()),
    }
}

/// No token at all is an error: a secret that failed to load must not open a cluster.
pub(crate) fn parse_tokens(text: &str, source: &str) -> Result<Vec<Secret>, Error> {
    let lines = text.trim_start_matches('\u{feff}').lines().map(str::trim).filter(|line| !line.is_empty());
    let tokens = Vec::from_iter(lines.map(|line| Secret(line.into())));
    if tokens.is_empty() || tokens.iter().any(|it| it.0.len() > MAX_TOKEN_BYTES) {
        return Err(Error::Settings(format!("{source} must hold from 1 to {MAX_TOKEN_BYTES} bytes")));
    }
    if tokens.len() > 1 && tokens.iter().any(|it| it.0.len() < LEAST_BYTES_AMONG_SEVERAL) {
        return Err(Error::Settings(format!(
            "{source} has several lines, each of which is a token, and so must have {LEAST_BYTES_AMONG_SEVERAL} bytes or more"
        )));
    }
    Ok(tokens)
}
