//! Why bytes were rejected.

/// Raised only by a change that `docs/internals/formats.md` does not allow. Processes that differ in it refuse each other.
pub const PROTOCOL: u16 = 12;

/// Why bytes from a peer or a disk were rejected.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    /// They are not a frame at all.
    #[error("the peer does not speak embank's protocol: check the address, and that both sides agree on TLS")]
    Foreign,
    /// They are of another protocol version.
    #[error("the peer speaks protocol {0} and this process {PROTOCOL}: run the same embank release on both")]
    Protocol(u16),
    /// The body is longer than the reader allows.
    #[error("a frame of {bytes} bytes is over the limit of {limit}")]
    #[allow(missing_docs)]
    Oversized { bytes: usize, limit: usize },
    /// The body was damaged on the way.
    #[error("a frame failed its checksum")]
    Checksum,
    /// The body has a variant, or a field that may not be skipped, which this release does not know.
    #[error("the data uses a feature of a newer embank release: upgrade this process")]
    Newer,
    /// The body is intact but makes no sense.
    #[error("malformed message: {0}")]
    Content(&'static str),
}
