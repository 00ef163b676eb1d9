//! The sockets that every node listens on, and the addresses that others are given for them.

use std::net::{TcpListener, UdpSocket};

use anyhow::{Context, Result, ensure};
use embank_link::{Listener, Security};

use crate::host;
use crate::open_files::OpenFiles;

/// Where a node listens. Each is a `host:port`, and port 0 takes any free one.
#[derive(Clone, Debug)]
pub struct Addresses {
    /// For workers, operators and other nodes.
    pub listen: String,
    /// What others should dial. The port may be left out. The default is the address listened on or,
    /// if that is every interface, the host's name.
    pub advertise: Option<String>,
    /// For metrics and probes. The default is a free port on the host of `listen`.
    pub metrics_listen: Option<String>,
}

pub(crate) struct Listeners {
    pub links: Listener,
    /// On the same port as `links`.
    pub pings: UdpSocket,
    /// What others dial to reach `links`.
    pub address: String,
    pub metrics_url: String,
    pub open_files: OpenFiles,
}

impl Listeners {
    /// Also returns the socket for metrics and probes.
    pub async fn open(addresses: &Addresses, security: &Security) -> Result<(Listeners, TcpListener)> {
        let open_files = OpenFiles::claim();
        let (links, pings) = bind_both(&addresses.listen, security, open_files.for_handshakes()).await?;
        let bound = links.local_addr();
        let http = match &addresses.metrics_listen {
            Some(address) => {
                TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))
            }
            None => TcpListener::bind((bound.ip(), 0)).context("cannot listen for metrics"),
        }?;

        let address = match &addresses.advertise {
            Some(advertised) => with_port(advertised, bound.port())?,
            None if bound.ip().is_unspecified() => format!("{}:{}", host::name(), bound.port()),
            None => bound.to_string(),
        };
        let (host, _) = address.rsplit_once(':').expect("it has a port by now");
        let metrics_url = match http.local_addr()? {
            any if any.ip().is_unspecified() => format!("http://{host}:{}/metrics", any.port()),
            one => format!("http://{one}/metrics"),
        };
        Ok((Listeners { links, pings, address, metrics_url, open_files }, http))
    }
}

/// A port that the kernel finds free for TCP may be taken for UDP, so it is asked for another.
async fn bind_both(address: &str, security: &Security, files: usize) -> Result<(Listener, UdpSocket)> {
    let mut attempts = if address.ends_with(":0") { 0..20 } else { 0..0 };
    loop {
        let links = Listener::bind_within(address, security, files).await?;
        match UdpSocket::bind(links.local_addr()) {
            Ok(pings) => return Ok(pings.set_nonblocking(true).map(|()| (links, pings))?),
            Err(_) if attempts.next().is_some() => {}
            Err(error) => return Err(error).with_context(|| format!("cannot listen for UDP on {address}")),
        }
    }
}

fn with_port(advertised: &str, bound: u16) -> Result<String> {
    let (host, port) = match advertised.rsplit_once(':') {
        Some((host, port)) if !advertised.ends_with(']') => (host, port.parse().ok()),
        _ => (advertised, Some(0)),
    };
    let is_plain = !host.contains([':', '/']) || host.starts_with('[');
    let port =
        port.filter(|_| is_plain).with_context(|| format!("--advertise {advertised} is no HOST:PORT"))?;
    ensure!(!["", "0.0.0.0", "[::]"].contains(&host), "--advertise needs a host that others can dial");
    Ok(format!("{host}:{}", if port == 0 { bound } else { port }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_advertised_host_gets_the_port_that_was_bound() {
        let completed = ["box", "box:0", "box:81", "[::1]", "[::1]:81"].map(|it| with_port(it, 7).unwrap());
        assert_eq!(completed, ["box:7", "box:7", "box:81", "[::1]:7", "[::1]:81"]);
        assert!(["0.0.0.0:81", "::1", "box:x", "http://box:81"].iter().all(|it| with_port(it, 7).is_err()));
    }
}
