//! Which of this machine's users is at the other end of a connection over loopback. The kernel knows who made a socket.

use std::io::{self, Read};
use std::net::{IpAddr, SocketAddr};

use socket2::{Socket, Type};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const TCP_LISTEN: u8 = 10;
const ROOT: u32 = 0;

/// Whether the caller at `peer`, who has dialled `own`, is this process's user or root.
pub(crate) fn is_trusted(peer: SocketAddr, own: SocketAddr) -> bool {
    // Some sandboxes have no netlink.
    let user = ask_kernel(peer, own).unwrap_or_else(|_| find_in_proc(peer, own));
    user.is_some_and(|user| user == ROOT || user == rustix::process::geteuid().as_raw())
}

/// The owner of the caller's socket, if that is still open. It fails only if this kernel cannot tell.
fn ask_kernel(peer: SocketAddr, own: SocketAddr) -> io::Result<Option<u32>> {
    // Such a kernel gives the same error as for a caller that has gone. But it finds neither our end nor its listener.
    look_up(peer, own).or_else(|_| look_up(own, peer).map(|_| None))
}

/// The owner of the socket from `source` to `target`, by sock_diag(7).
fn look_up(source: SocketAddr, target: SocketAddr) -> io::Result<Option<u32>> {
    let family = if source.is_ipv4() { libc::AF_INET } else { libc::AF_INET6 };
    let padded = |address| Vec::from_iter(octets(address).into_iter().chain([0; 12]).take(16));
    let request = [
        // nlmsghdr: length, type, flags, and no sequence number or sender.
        &72_u32.to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &(libc::NLM_F_REQUEST as u16).to_ne_bytes(),
        &[0; 8],
        // inet_diag_req_v2: these ends, in any state, on any interface, with no cookie.
        &[family as u8, libc::IPPROTO_TCP as u8, 0, 0],
        &[0xff; 4],
        &source.port().to_be_bytes(),
        &target.port().to_be_bytes(),
        &padded(source),
        &padded(target),
        &[0; 4],
        &[0xff; 8],
    ];
    let kind = Type::DGRAM.nonblocking();
    let mut kernel = Socket::new(libc::AF_NETLINK.into(), kind, Some(libc::NETLINK_SOCK_DIAG.into()))?;
    kernel.send(&request.concat())?;
    // An nlmsghdr and an inet_diag_msg.
    let mut answer = [0; 88];
    if kernel.read(&mut answer)? < answer.len() || answer[4..6] != SOCK_DIAG_BY_FAMILY.to_ne_bytes() {
        return Err(io::ErrorKind::NotFound.into());
    }
    let word = |at: usize| u32::from_ne_bytes(answer[at..at + 4].try_into().expect("it has four bytes"));
    let (state, user, inode) = (answer[17], word(80), word(84));
    // A socket that was closed has no inode, and passes for root's. For one that is gone, a listener may answer.
    Ok((inode != 0 && state != TCP_LISTEN).then_some(user))
}

/// The same, from the slower list of all sockets.
fn find_in_proc(source: SocketAddr, target: SocketAddr) -> Option<u32> {
    let [from, to] = [source, target].map(|address| {
        let octets = octets(address);
        let words = octets.as_chunks().0.iter().map(|word| format!("{:08X}", u32::from_ne_bytes(*word)));
        format!("{}:{:04X}", String::from_iter(words), address.port())
    });
    let list = std::fs::read_to_string(if source.is_ipv4() { "/proc/net/tcp" } else { "/proc/net/tcp6" });
    list.ok()?.lines().find_map(|line| {
        let fields = Vec::from_iter(line.split_whitespace());
        let &[_, local, remote, _, _, _, _, user, _, inode, ..] = &fields[..] else { return None };
        user.parse().ok().filter(|_| local == from && remote == to && inode != "0")
    })
}

fn octets(address: SocketAddr) -> Vec<u8> {
    match address.ip() {
        IpAddr::V4(ip) => ip.octets().into(),
        IpAddr::V6(ip) => ip.octets().into(),
    }
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn a_caller_has_an_owner_only_until_it_closes() {
        for listener in ["127.0.0.1:0", "[::1]:0"].into_iter().flat_map(TcpListener::bind) {
            let own = listener.local_addr().unwrap();
            let caller = TcpStream::connect(own).unwrap();
            let (_accepted, peer) = listener.accept().unwrap();
            let user = Some(rustix::process::geteuid().as_raw());
            assert_eq!(ask_kernel(peer, own).unwrap(), user);
            // The list can skip a line while other sockets come and go.
            assert_eq!((0..10).find_map(|_| find_in_proc(peer, own)), user);
            drop(caller);
            assert!(!is_trusted(peer, own) && find_in_proc(peer, own).is_none());
        }
    }

    #[test]
    fn a_caller_that_has_vanished_is_not_sought_among_all_sockets() {
        for listener in ["127.0.0.1:0", "[::1]:0"].into_iter().flat_map(TcpListener::bind) {
            let own = listener.local_addr().unwrap();
            let caller = Socket::from(TcpStream::connect(own).unwrap());
            let (_accepted, peer) = listener.accept().unwrap();
            caller.set_linger(Some(std::time::Duration::ZERO)).unwrap();
            drop(caller);
            assert_eq!(ask_kernel(peer, own).unwrap(), None);
        }
    }
}
