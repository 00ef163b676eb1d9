//! What a team's token says.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::namespace::Namespace;

/// Names a signed token, and gives away nothing that would let anybody use it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TokenId {
    /// In seconds since 1970. So the map can forget a revoked token once that has expired anyway.
    pub expires: u64,
    /// Drawn at random.
    pub nonce: u64,
}

/// The rights of a signed token.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// Which token it is.
    pub id: TokenId,
    /// Its holder may do everything to the tables in these.
    pub owns: Vec<Namespace>,
    /// It may also read the tables in these.
    pub reads: Vec<Namespace>,
}

/// A cluster's revoked tokens, as a checkpoint carries them to the cluster that it is restored into.
///
/// The list is signed, so any team's restore may hand it in, and none can add to it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocations {
    /// Which tokens.
    pub revoked: Vec<TokenId>,
    /// One for each of the operator's tokens that the cluster had.
    pub proofs: Vec<String>,
}

impl Revocations {
    /// Whether no token is revoked.
    pub fn is_empty(&self) -> bool {
        self.revoked.is_empty()
    }
}

impl Grant {
    /// The namespaces that it owns or reads.
    pub fn readable(&self) -> impl Iterator<Item = &Namespace> {
        self.owns.iter().chain(&self.reads)
    }
}

impl fmt::Display for Grant {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let list = |all: &[Namespace]| match all {
            [] => "nothing".to_owned(),
            _ => Vec::from_iter(all.iter().map(Namespace::to_string)).join(", "),
        };
        write!(out, "owns {} and reads {}", list(&self.owns), list(&self.reads))
    }
}

impl fmt::Display for TokenId {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{:016x}-{}", self.nonce, self.expires)
    }
}

impl FromStr for TokenId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(nonce, expires): (&str, &str)| {
            Some(Self { nonce: u64::from_str_radix(nonce, 16).ok()?, expires: expires.parse().ok()? })
        };
        text.split_once('-')
            .and_then(parse)
            .filter(|id| id.to_string() == text)
            .ok_or("it is not a token's id")
    }
}
