//! Getting through a path that loses full packets, as one with a wrong MTU does.
//!
//! Connecting takes only small packets, so such a path passes for sound, and then every large frame stands still. A caller
//! with that suspicion has a large frame sent back to it. If the node has greeted it and that fails, it dials again and asks
//! both ends for small packets. A congested link can look the same, so this is no verdict on anyone: a wrong guess costs
//! only some more headers. See `journal/design/probing-with-full-packets.md`.

use std::time::Duration;

use embank_wire::Role;
use tokio::time::timeout;

use crate::handshake::{Greeted, as_caller};
use crate::{Error, Link, Security};

/// The segment that every IPv4 host must take.
const SMALL_SEGMENT_BYTES: u32 = 536;
/// How long the rest of the handshake and the echo may take after the greeting.
const ECHO_TIMEOUT: Duration = Duration::from_secs(3);

/// As [`crate::connect`], but with small packets if full ones do not get through.
pub async fn connect_with_fitting_packets(
    address: &str,
    security: &Security,
    role: Role,
) -> Result<Link, Error> {
    if let Some(link) = connect_with_echo(address, security, role).await? {
        return Ok(link);
    }
    let small = async {
        Greeted::by(address, Some(SMALL_SEGMENT_BYTES)).await?.introduce(security, role, false).await
    };
    Ok(Link { has_small_packets: true, ..as_caller(address, small).await? })
}

/// Whether a new connection to the node at `address` carries full packets both ways.
pub async fn carries_full_packets(address: &str, security: &Security, role: Role) -> bool {
    matches!(connect_with_echo(address, security, role).await, Ok(Some(_)))
}

/// Returns `None` if the node greets, and then nothing larger gets through.
async fn connect_with_echo(address: &str, security: &Security, role: Role) -> Result<Option<Link>, Error> {
    let attempt = async {
        let greeted = Greeted::by(address, None).await?;
        match timeout(ECHO_TIMEOUT, greeted.introduce(security, role, true)).await {
            Ok(Err(error)) if error.is_timeout() => Ok(None),
            Ok(outcome) => outcome.map(Some),
            Err(_) => Ok(None),
        }
    };
    as_caller(address, attempt).await
}
