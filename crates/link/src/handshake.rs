//! Both sides of the handshake that the crate's documentation draws.

use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use bytes::Bytes;
use embank_wire::frame::{self, HEADER_BYTES, Header};
use embank_wire::{Hello, Malformed, Permit, Role, Welcome};
use socket2::{SockRef, Socket, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::framed::{Receiver, Sender};
use crate::security::{MAX_HELLO_BYTES, Security};
use crate::{Error, Link, SendProgress, tls};

/// How long either side gives the whole handshake.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a caller's packets may go unanswered until it is let in. The peer's kernel answers them
/// however busy its process is, so this tells a broken path from a slow node, which gets [`HANDSHAKE_TIMEOUT`].
const NETWORK_TIMEOUT: Duration = Duration::from_millis(1_500);
/// An idle connection is probed after this long, so that a machine that vanished holds nothing open.
const KEEPALIVE: Duration = Duration::from_secs(60);
/// The same for a caller that waits for bytes. It sends nothing meanwhile, so only a probe can find that the
/// node's end is gone. The node's kernel answers probes however busy its process is.
const WAITING_KEEPALIVE: Duration = Duration::from_secs(1);
/// A connection breaks when so many probes in a row go unanswered. The peer's retries of what it was sending are
/// by then seconds apart, so a new connection is the quicker way back.
const PROBES: u32 = 3;
/// A node's link breaks once bytes go unacknowledged for this long. TCP's own retries get minutes
/// apart during a partition, so a new link is the quicker way back after it.
const NODE_ACK_TIMEOUT: Duration = Duration::from_secs(4);
/// More than a jumbo frame holds.
const ECHO_BYTES: usize = 10_000;
/// rustls asks its socket for one record or less at a time, which is too many system calls.
pub(crate) const TLS_READ_BYTES: usize = 128 << 10;

const ONLY_OWN_USER: &str = "a cluster with no token admits only the user who started it: to share it, start it with \
                             EMBANK_TOKEN set, or with EMBANK_INSECURE=true";

/// Connects to the node at `address`, a `host:port`, and proves the right to `role`.
pub async fn connect(address: &str, security: &Security, role: Role) -> Result<Link, Error> {
    as_caller(address, async { Greeted::by(address, None).await?.introduce(security, role, false).await })
        .await
}

/// Gives a caller's `handshake` its time, and has a refusal name the node.
pub(crate) async fn as_caller<T>(
    address: &str,
    handshake: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    with_timeout(handshake).await.map_err(|error| match error {
        Error::Denied(why) => Error::Denied(format!("{address}: {why}")),
        Error::Malformed(why @ Malformed::Protocol(_)) => Error::Denied(format!("{address}: {why}")),
        other => other,
    })
}

/// Leads a caller through the handshake.
pub(crate) async fn accept(stream: TcpStream, peer: SocketAddr, security: &Security) -> Result<Link, Error> {
    with_timeout(handshake_as_server(stream, peer, security)).await
}

/// A caller's connection on which the node has spoken, and so far only in small packets.
pub(crate) struct Greeted<'a> {
    address: &'a str,
    stream: TcpStream,
    socket: Socket,
    uses_tls: bool,
}

impl<'a> Greeted<'a> {
    /// Dials `address`. Neither end will send more than `segment_bytes` in a packet, if that is given.
    pub async fn by(address: &'a str, segment_bytes: Option<u32>) -> Result<Self, Error> {
        let mut stream = dial(address, segment_bytes).await?;
        let socket = SockRef::from(&stream).try_clone()?;
        crate::forks::keep_from_children(&socket);
        set_socket_options(&socket, WAITING_KEEPALIVE, Some(NETWORK_TIMEOUT))?;
        let uses_tls = read_greeting(&mut stream).await?;
        Ok(Self { address, stream, socket, uses_tls })
    }

    /// The rest of the handshake.
    pub async fn introduce(self, security: &Security, role: Role, wants_echo: bool) -> Result<Link, Error> {
        let Self { address, stream, socket, uses_tls } = self;
        let (secrets, peer) = (security.source.fresh_secrets().await, stream.peer_addr()?);
        let (mut sender, mut receiver) = match (uses_tls, &secrets.tls_client) {
            (false, None) => plain(stream),
            (true, Some(config)) => {
                let stream = BufReader::with_capacity(TLS_READ_BYTES, stream);
                let secured = TlsConnector::from(config.clone()).connect(tls::server_name(address)?, stream);
                encrypted(secured.await.map_err(classify_tls_error)?)
            }
            (true, None) => {
                return Err(Error::Denied("it uses TLS: name its authority in EMBANK_TLS_CA".into()));
            }
            (false, Some(_)) => {
                return Err(Error::Denied("it does not use TLS, and this process does".into()));
            }
        };
        let opened = Instant::now();
        let (token, namespace) =
            (secrets.own.first().cloned().unwrap_or_default(), security.namespace().clone());
        let coordinators = security.source.routed_by.lock().clone();
        sender.send(&Hello { role, token, namespace: namespace.clone(), wants_echo, coordinators }).await?;
        if let Welcome::Denied(why) = receiver.receive_at_most(MAX_HELLO_BYTES).await? {
            return Err(Error::Denied(why));
        }
        if wants_echo {
            sender.send(&Bytes::from_static(&[0; ECHO_BYTES])).await?;
            receiver.receive_body(2 * ECHO_BYTES).await?;
        }
        match role {
            Role::Worker => set_socket_options(&socket, WAITING_KEEPALIVE, None)?,
            Role::Node => set_socket_options(&socket, KEEPALIVE, Some(NODE_ACK_TIMEOUT))?,
            Role::Operator | Role::Counter | Role::Saver => set_socket_options(&socket, KEEPALIVE, None)?,
        }
        let progress = if role == Role::Worker { SendProgress::of(socket) } else { SendProgress::default() };
        let permit = Permit::plain(role.access(), namespace);
        Ok(Link { sender, receiver, role, permit, peer, opened, progress, has_small_packets: false })
    }
}

async fn handshake_as_server(
    mut stream: TcpStream,
    peer: SocketAddr,
    security: &Security,
) -> Result<Link, Error> {
    set_socket_options(&SockRef::from(&stream), KEEPALIVE, None)?;
    let (own, mut greeting) = (stream.local_addr()?, Vec::new());
    let secrets = security.source.fresh_secrets().await;
    frame::encode(&secrets.tls_server.is_some(), &mut greeting)?;
    stream.write_all(&greeting).await?;
    // A caller that stays silent is given no buffers.
    stream.readable().await?;
    let (mut sender, mut receiver) = match &secrets.tls_server {
        None => plain(stream),
        Some(config) => {
            let (read, write) = stream.into_split();
            let read: Box<dyn AsyncRead + Send + Sync + Unpin> = Box::new(read);
            let mut secured = TlsAcceptor::from(config.clone()).accept(tokio::io::join(read, write)).await?;
            // Nor is one that stalls in TLS's own handshake given the large one.
            let read = secured.get_mut().0.reader_mut();
            let bare = std::mem::replace(read, Box::new(tokio::io::empty()));
            *read = Box::new(BufReader::with_capacity(TLS_READ_BYTES, bare));
            encrypted(secured)
        }
    };
    let hello: Hello = receiver.receive_at_most(MAX_HELLO_BYTES).await?;
    let opened = Instant::now();
    let verdict = match security.admits_user(peer, own) {
        true => security.authenticate(&hello),
        false => Err(Error::Denied(ONLY_OWN_USER.into())),
    };
    if let Err(Error::Denied(why)) = &verdict {
        sender.send(&Welcome::Denied(why.clone())).await?;
    }
    let (permit, role) = (verdict?, hello.role);
    security.check_routed_here(&hello)?;
    sender.send(&Welcome::Accepted).await?;
    if hello.wants_echo {
        sender.send(&receiver.receive_at_most::<Bytes>(2 * ECHO_BYTES).await?).await?;
    }
    if let Some(lapse) = security.lapse_of(hello, &permit) {
        receiver.end_at(lapse);
    }
    Ok(Link {
        sender,
        receiver,
        role,
        permit,
        peer,
        opened,
        progress: SendProgress::default(),
        has_small_packets: false,
    })
}

/// Whether the node uses TLS. It reads no further than that frame, since TLS may take over the stream.
async fn read_greeting(stream: &mut TcpStream) -> Result<bool, Error> {
    let mut header = [0; HEADER_BYTES];
    stream.read_exact(&mut header).await?;
    let header = Header::parse(&header, MAX_HELLO_BYTES)?;
    let mut body = vec![0; header.body_bytes];
    stream.read_exact(&mut body).await?;
    Ok(header.open(&body)?)
}

/// Tries each address that the name has. A fresh attempt is sooner than TCP's own third one.
pub(crate) async fn dial(address: &str, segment_bytes: Option<u32>) -> io::Result<TcpStream> {
    let mut failure = io::ErrorKind::AddrNotAvailable.into();
    for resolved in lookup_host(address).await? {
        let connect = async {
            let socket = if resolved.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            if let Some(bytes) = segment_bytes {
                SockRef::from(&socket).set_tcp_mss(bytes)?;
            }
            socket.connect(resolved).await
        };
        failure = match timeout(NETWORK_TIMEOUT, connect).await {
            Ok(Ok(stream)) => {
                crate::forks::keep_from_children(&stream);
                return Ok(stream);
            }
            Ok(Err(error)) => error,
            Err(_) => io::ErrorKind::TimedOut.into(),
        };
    }
    Err(failure)
}

fn set_socket_options(
    socket: &Socket,
    probe_after: Duration,
    give_up_after: Option<Duration>,
) -> io::Result<()> {
    socket.set_tcp_nodelay(true)?;
    let probes = TcpKeepalive::new().with_time(probe_after).with_retries(PROBES);
    socket.set_tcp_keepalive(&probes.with_interval(probe_after.min(HANDSHAKE_TIMEOUT)))?;
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(give_up_after)?;
    #[cfg(target_os = "linux")]
    retransmit_every_second(socket);
    Ok(())
}

/// TCP doubles the pause between its retries, so a connection would stay silent after a cut for as long as the cut lasted.
///
/// Linux has this limit from 6.15 on. An older kernel refuses it, and then only a new connection ends that silence.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no safe crate offers TCP_RTO_MAX_MS")]
fn retransmit_every_second(socket: &Socket) {
    const TCP_RTO_MAX_MS: libc::c_int = 44;
    let (fd, milliseconds) = (std::os::fd::AsRawFd::as_raw_fd(socket), 1_000 as libc::c_int);
    let bytes = size_of_val(&milliseconds) as libc::socklen_t;
    // SAFETY: the kernel reads `bytes` from `milliseconds`, which outlives the call.
    unsafe {
        libc::setsockopt(fd, libc::IPPROTO_TCP, TCP_RTO_MAX_MS, (&raw const milliseconds).cast(), bytes)
    };
}

fn plain(stream: TcpStream) -> (Sender, Receiver) {
    let (read, write) = stream.into_split();
    (Sender::new(write), Receiver::new(read))
}

fn encrypted(stream: impl AsyncRead + AsyncWrite + Send + Sync + 'static) -> (Sender, Receiver) {
    let (read, write) = tokio::io::split(stream);
    (Sender::new(write), Receiver::new(read))
}

/// Tells a certificate that will never be accepted from a network that failed this once.
fn classify_tls_error(error: io::Error) -> Error {
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(cause @ rustls::Error::InvalidCertificate(_)) => Error::Denied(cause.to_string()),
        _ => error.into(),
    }
}

async fn with_timeout<T>(handshake: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
    let late = |_| io::Error::new(io::ErrorKind::TimedOut, "the handshake timed out");
    // Boxed, or its state would be part of every long-lived task that once made a connection.
    timeout(HANDSHAKE_TIMEOUT, Box::pin(handshake)).await.map_err(late)?
}
