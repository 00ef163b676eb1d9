//! The register in etcd, through the JSON gateway that etcd 3.4 and later serve on their client port.
//!
//! Four calls are all that we need, so this spares the build a gRPC stack and `protoc`. Coordinators
//! poll instead of watching: the value is small, and a poll has no stream to go stale.

use std::net::IpAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};
use ureq::tls::{Certificate, ClientCert, PemItem, PrivateKey, RootCerts, TlsConfig};

use super::register::{Bases, Found, Register, Revision};

const CALL_TIMEOUT: Duration = Duration::from_secs(2);

/// How to reach etcd. It has no `Debug`, because it may hold a password.
#[derive(Clone, Default)]
pub struct EtcdConfig {
    /// The members' client URLs.
    pub urls: Vec<String>,
    /// What this cluster's keys begin with.
    pub prefix: String,
    /// A user's name and password.
    pub login: Option<(String, String)>,
    /// A PEM file of the authorities that sign etcd's certificates.
    pub authority: Option<PathBuf>,
    /// PEM files of a client certificate and of its key.
    pub identity: Option<(PathBuf, PathBuf)>,
    /// Whether a password may go to another machine without TLS.
    pub insecure: bool,
}

/// A failure that may pass, unlike wrong credentials.
#[derive(Debug, thiserror::Error)]
#[error("cannot use etcd at {0}: {1}")]
pub(super) struct Unreachable(String, String);

pub(crate) struct EtcdRegister {
    gateway: Gateway,
    key: String,
    base_key: String,
    /// Some releases of etcd tell their status only to the root user.
    may_ask_status: bool,
    may_ask_members: bool,
    /// The value that our caller knows by this revision. A restored etcd gives its revisions out again, to others.
    known: (Revision, Vec<u8>),
}

impl EtcdRegister {
    pub(crate) fn new(config: EtcdConfig) -> Result<EtcdRegister> {
        let [key, base_key] = ["map", "map-base"]
            .map(|name| BASE64_STANDARD.encode(format!("{}/{name}", config.prefix.trim_end_matches('/'))));
        Ok(EtcdRegister {
            gateway: Gateway::new(config)?,
            key,
            base_key,
            may_ask_status: true,
            may_ask_members: true,
            known: Default::default(),
        })
    }

    fn put(&mut self, expected: Revision, value: &[u8], base: Option<&[u8]>) -> Result<Option<Revision>> {
        let put =
            |key: &str, value| json!({"request_put": {"key": key, "value": BASE64_STANDARD.encode(value)}});
        let puts = std::iter::once(put(&self.key, value)).chain(base.map(|base| put(&self.base_key, base)));
        let swap = json!({
            "compare": [{"key": self.key, "target": "MOD", "result": "EQUAL", "mod_revision": expected}],
            "success": Vec::from_iter(puts),
        });
        let reply = self.gateway.call("kv/txn", &swap)?;
        let revision = (reply["succeeded"] == true).then(|| number(&reply["header"]["revision"]));
        Ok(revision.inspect(|&revision| self.known = (revision, value.to_vec())))
    }

    #[cfg(feature = "fuzzing")]
    pub(crate) fn set_agent(&mut self, agent: ureq::Agent) {
        self.gateway.agent = agent;
    }
}

impl Register for EtcdRegister {
    fn read(&mut self, known: Revision) -> Result<Found> {
        let stored = &self.gateway.call("kv/range", &json!({"key": self.key}))?["kvs"][0];
        let Some(value) = stored["value"].as_str() else { return Ok(Found::Nothing) };
        let found = (number(&stored["mod_revision"]), BASE64_STANDARD.decode(value)?);
        if found.0 != known {
            self.known = found.clone();
        } else if known != 0 && found == self.known {
            return Ok(Found::Unchanged);
        }
        Ok(Found::Value(found.0, found.1))
    }

    fn swap(&mut self, expected: Revision, value: &[u8]) -> Result<Option<Revision>> {
        self.put(expected, value, None)
    }

    fn bases(&mut self) -> Option<&mut dyn Bases> {
        Some(self)
    }

    fn is_full(&mut self) -> bool {
        self.may_ask_status
            && match self.gateway.call("maintenance/status", &json!({})) {
                Ok(status) => status["errors"].to_string().contains("NOSPACE"),
                Err(error) => {
                    self.may_ask_status = error.is::<Unreachable>();
                    false
                }
            }
    }

    fn count_voters(&mut self) -> Option<u32> {
        if !self.may_ask_members {
            return None;
        }
        let reply = self.gateway.call("cluster/member/list", &json!({}));
        let reply = reply.inspect_err(|error| self.may_ask_members = error.is::<Unreachable>()).ok()?;
        Some(reply["members"].as_array()?.iter().filter(|member| member["isLearner"] != true).count() as u32)
    }
}

impl Bases for EtcdRegister {
    fn read_base(&mut self) -> Result<Option<Vec<u8>>> {
        let reply = self.gateway.call("kv/range", &json!({"key": self.base_key}))?;
        Ok(reply["kvs"][0]["value"].as_str().map(|value| BASE64_STANDARD.decode(value)).transpose()?)
    }

    fn swap_with_base(&mut self, expected: Revision, value: &[u8], base: &[u8]) -> Result<Option<Revision>> {
        self.put(expected, value, Some(base))
    }
}

/// The gateway writes 64-bit numbers as strings, and leaves zeros out.
fn number(value: &Value) -> u64 {
    value.as_str().and_then(|digits| digits.parse().ok()).or(value.as_u64()).unwrap_or(0)
}

/// Calls one member until it fails, then the next, and logs in when it has to.
struct Gateway {
    agent: ureq::Agent,
    config: EtcdConfig,
    member: usize,
    token: Option<String>,
}

impl Gateway {
    fn new(mut config: EtcdConfig) -> Result<Gateway> {
        ensure!(!config.urls.is_empty(), "--etcd needs at least one URL");
        let secured = config.authority.is_some() || config.identity.is_some();
        for url in &mut config.urls {
            if !url.contains("://") {
                url.insert_str(0, if secured { "https://" } else { "http://" });
            }
            ensure!(!url.contains('@'), "credentials do not belong in an etcd URL; use --etcd-user");
            ensure!(
                !secured || url.starts_with("https://"),
                "certificates were given, but {url} is not https"
            );
            ensure!(
                secured || !url.starts_with("https://"),
                "{url} is https: name its authority with --etcd-ca"
            );
            if !(secured || config.insecure || is_loopback(url)) {
                ensure!(
                    config.login.is_none(),
                    "the password for {url} would cross the network in the clear: pass --etcd-ca, or pass \
                     --insecure if the network is yours alone"
                );
                tracing::warn!(
                    url,
                    "whoever can reach etcd can drop every table: give it TLS, and pass --etcd-ca"
                );
            }
        }
        Ok(Gateway { agent: agent(&config)?, config, member: 0, token: None })
    }

    /// Every call that we make is safe to repeat: a repeated swap fails, and its caller reads again.
    fn call(&mut self, method: &str, request: &Value) -> Result<Value> {
        let mut attempts_left = self.config.urls.len();
        loop {
            match self.call_member(method, request) {
                Ok(reply) => return Ok(reply),
                Err(error) => {
                    // Its certificates may have been renewed. While their files are unusable, the last ones hold.
                    if self.config.authority.is_some()
                        && let Ok(agent) = agent(&self.config)
                    {
                        self.agent = agent;
                    }
                    self.member = (self.member + 1) % self.config.urls.len();
                    attempts_left -= 1;
                    if attempts_left == 0 || !error.is::<Unreachable>() {
                        return Err(error);
                    }
                }
            }
        }
    }

    fn call_member(&mut self, method: &str, request: &Value) -> Result<Value> {
        if let (None, Some((name, password))) = (&self.token, &self.config.login) {
            let reply = self.post("auth/authenticate", &json!({"name": name, "password": password}))?;
            self.token = reply["token"].as_str().map(str::to_owned);
        }
        // Tokens expire, and etcd has several ways of saying so. After any failure, log in afresh.
        self.post(method, request).inspect_err(|_| self.token = None)
    }

    fn post(&self, method: &str, request: &Value) -> Result<Value> {
        let url = self.config.urls[self.member].trim_end_matches('/');
        let mut post = self.agent.post(format!("{url}/v3/{method}"));
        if let Some(token) = &self.token {
            post = post.header("Authorization", token);
        }
        let unreachable = |error: ureq::Error| match error.to_string() {
            why if why.contains("certificate") => {
                anyhow!("cannot trust etcd at {url} ({why}): check --etcd-ca")
            }
            why => Unreachable(url.into(), why).into(),
        };
        let mut response = post.send(request.to_string()).map_err(unreachable)?;
        let body = response.body_mut().read_to_string().map_err(unreachable)?;
        let reply: Value = serde_json::from_str(&body).unwrap_or_default();
        if response.status().is_success() && reply.is_object() && reply["error"].is_null() {
            return Ok(reply);
        }
        let message = reply["message"].as_str().unwrap_or(body.trim());
        let about_us = ["authentication failed", "user name is empty", "permission denied"];
        if about_us.iter().any(|sign| message.contains(sign)) {
            bail!("etcd refused this coordinator ({message}): check --etcd-user and its password");
        }
        if message.contains("CommonName") {
            bail!(
                "etcd has users, so its JSON gateway refuses a client certificate that has a common name: give \
                 --etcd-cert one without, as deploy/make-credentials does, and log in with --etcd-user"
            );
        }
        bail!(Unreachable(url.into(), format!("{}: {message}", response.status())))
    }
}

/// Any other name may come to mean another machine, whatever it resolves to now.
fn is_loopback(url: &str) -> bool {
    let url = url.parse::<ureq::http::Uri>().ok();
    url.as_ref().and_then(|url| url.host()).is_some_and(|host| {
        host.eq_ignore_ascii_case("localhost")
            || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok_and(|ip| ip.to_canonical().is_loopback())
    })
}

fn agent(config: &EtcdConfig) -> Result<ureq::Agent> {
    let agent = ureq::Agent::config_builder()
        .timeout_global(Some(CALL_TIMEOUT))
        .http_status_as_error(false)
        .max_redirects(0)
        .proxy(None)
        .tls_config(tls(config)?);
    Ok(agent.build().into())
}

fn tls(config: &EtcdConfig) -> Result<TlsConfig> {
    let read = |path: &PathBuf| {
        embank_link::read_pem(path).with_context(|| format!("cannot read {}", path.display()))
    };
    let certificates = |path: &PathBuf| -> Result<Vec<Certificate<'static>>> {
        let items = ureq::tls::parse_pem(&read(path)?).collect::<Result<Vec<_>, _>>()?;
        let certificate = |item| if let PemItem::Certificate(found) = item { Some(found) } else { None };
        let found: Vec<_> = items.into_iter().filter_map(certificate).collect();
        ensure!(!found.is_empty(), "{} holds no certificate", path.display());
        Ok(found)
    };
    let authorities = config.authority.as_ref().map(certificates).transpose()?.unwrap_or_default();
    let mut tls = TlsConfig::builder()
        .unversioned_rustls_crypto_provider(embank_link::crypto_provider())
        .root_certs(RootCerts::new_with_certs(&authorities));
    if let Some((chain, key)) = &config.identity {
        let private =
            PrivateKey::from_pem(&read(key)?).with_context(|| format!("no key in {}", key.display()))?;
        let found = certificates(chain)?;
        let fits = embank_link::is_key_of(found[0].der(), private.der());
        ensure!(fits, "{} is not the key of {}", key.display(), chain.display());
        tls = tls.client_cert(Some(ClientCert::new_with_certs(&found, private)));
    }
    Ok(tls.build())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_password_goes_in_the_clear_only_to_this_machine_or_with_consent() {
        let is_taken = |urls: &str, insecure| {
            let (urls, login) = (urls.split(',').map(Into::into).collect(), Some(("a".into(), "b".into())));
            Gateway::new(EtcdConfig { urls, login, insecure, ..EtcdConfig::default() }).is_ok()
        };
        assert!(is_taken("127.0.0.1:2379,http://localhost:2379/,[::1]:2379,127.8.0.1", false));
        for urls in [
            "etcd:2379",
            "HTTP://192.0.2.1",
            "127.0.0.1:1,[2001:db8::1]:1",
            "localhost.example",
            "127.0.0.1.example:1",
        ] {
            assert!(!is_taken(urls, false) && is_taken(urls, true), "{urls}");
        }
    }
}
