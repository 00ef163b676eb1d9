//! Certificates and keys, read from PEM files into rustls configurations.
//!
//! TLS proves a node to its caller and keeps the token secret; the token then proves the caller.
//! So only nodes need a certificate, and workers need only the authority's.

use std::path::Path;
use std::sync::Arc;

use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::ParsedCertificate;
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, RootCertStore, ServerConfig};

use crate::Error;

/// Trusts only the authorities in the file `ca`.
pub(crate) fn client_config(ca: &Path) -> Result<Arc<ClientConfig>, Error> {
    let mut roots = RootCertStore::empty();
    for certificate in certificates(ca)? {
        roots.add(certificate).map_err(|error| unusable(ca, error))?;
    }
    let builder = ClientConfig::builder_with_provider(provider()).with_safe_default_protocol_versions();
    let builder = builder.expect("ring supports TLS 1.3");
    Ok(Arc::new(builder.with_root_certificates(roots).with_no_client_auth()))
}

/// Also returns the node's own certificate, which is the first in the file `cert`.
pub(crate) fn server_config(
    cert: &Path,
    key: &Path,
) -> Result<(Arc<ServerConfig>, CertificateDer<'static>), Error> {
    // The parser's errors quote the offending line, which here would be a line of a private key.
    let private = PrivateKeyDer::from_pem_slice(&read_pem(key)?)
        .map_err(|_| unusable(key, "no readable PEM private key"))?;
    let builder = ServerConfig::builder_with_provider(provider()).with_safe_default_protocol_versions();
    let builder = builder.expect("ring supports TLS 1.3").with_no_client_auth();
    let chain = certificates(cert)?;
    let own = chain[0].clone();
    let mut config = builder.with_single_cert(chain, private).map_err(|error| unusable(key, error))?;
    config.send_tls13_tickets = 0;
    Ok((Arc::new(config), own))
}

/// Whether `key` belongs to the certificate `own`. Both are in DER.
pub fn is_key_of(own: &[u8], key: &[u8]) -> bool {
    let fits = |key| CertifiedKey::from_der(vec![own.to_vec().into()], key, &crypto_provider()).is_ok();
    PrivateKeyDer::try_from(key.to_vec()).is_ok_and(fits)
}

/// The name that the certificate of the node at `host:port` must bear.
pub(crate) fn server_name(address: &str) -> Result<ServerName<'static>, Error> {
    let host = address.rsplit_once(':').map_or(address, |(host, _port)| host).trim_matches(['[', ']']);
    ServerName::try_from(host.to_owned()).map_err(|_| Error::Settings(format!("{host:?} is not a host name")))
}

/// Checks the names of a node's `own` certificate as those who dial `address` will.
///
/// Their clocks and authorities may differ from ours, so its dates and its signature are left to them.
pub(crate) fn check_name(own: &CertificateDer<'_>, address: &str) -> Result<(), Error> {
    let name = server_name(address)?;
    ParsedCertificate::try_from(own).and_then(|own| rustls::client::verify_server_name(&own, &name)).map_err(|error| {
        Error::Settings(format!(
            "--tls-cert does not name {:?}, so nobody could dial this server. Add that host to the certificate, or \
             --advertise one that is in it ({error})",
            name.to_str()
        ))
    })
}

/// AES-128 first, because encryption is paid for every row and it takes ten rounds, not fourteen.
fn provider() -> Arc<CryptoProvider> {
    use ring::cipher_suite::{TLS13_AES_128_GCM_SHA256, TLS13_CHACHA20_POLY1305_SHA256};
    let cipher_suites = vec![TLS13_AES_128_GCM_SHA256, TLS13_CHACHA20_POLY1305_SHA256];
    Arc::new(CryptoProvider { cipher_suites, ..Arc::unwrap_or_clone(crypto_provider()) })
}

/// The ciphers for other people's services. They include TLS 1.2, the newest that etcd 3.5 speaks.
#[allow(deprecated, reason = "the other provider is post-quantum, but slow to build")]
pub fn crypto_provider() -> Arc<CryptoProvider> {
    Arc::new(ring::default_provider())
}

fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, Error> {
    let found: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(&read_pem(path)?).collect();
    match found {
        Ok(found) if found.is_empty() => Err(unusable(path, "it holds no PEM certificate")),
        found => found.map_err(|error| unusable(path, error)),
    }
}

/// Reads a PEM file. Parsers skip a section that does not begin its line, as after a byte-order mark or a joined file.
pub fn read_pem(path: &Path) -> Result<Vec<u8>, Error> {
    let bytes = std::fs::read(path).map_err(|error| unusable(path, error))?;
    Ok(String::from_utf8_lossy(&bytes).replace("-----BEGIN", "\n-----BEGIN").into_bytes())
}

fn unusable(path: &Path, why: impl std::fmt::Display) -> Error {
    Error::Settings(format!("cannot use {}: {why}", path.display()))
}
