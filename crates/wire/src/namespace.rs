//! Namespaces, which keep the names of one team's or one experiment's tables and jobs apart from all others.
//!
//! The map calls the table `ads` of the namespace `exp/1234` by its *path*, `exp/1234/ads`. No table's own name has a
//! slash, so a path can be read in only one way. A connection is in one namespace, and the nodes translate for it.

use std::fmt;
use std::str::FromStr;

use embank_rows::Invalid;
use serde::{Deserialize, Serialize};

use crate::cluster::TableInfo;

const MAX_BYTES: usize = 128;

/// Names joined by slashes, such as `exp/1234`. It includes those below it. The default is the root, written `/`.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Namespace(String);

impl Namespace {
    /// Whether it is the one that includes all others.
    pub fn is_root(&self) -> bool {
        self.0.is_empty()
    }

    /// Its names and the slashes between them. The root has none.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// How many names it has.
    pub fn depth(&self) -> usize {
        self.0.split_terminator('/').count()
    }

    /// Whether `other` is this one, or lies below it.
    pub fn includes(&self, other: &Self) -> bool {
        self == other || self.relative(&other.0).is_some()
    }

    /// The path of what is called `name` here.
    pub fn path_of(&self, name: &str) -> String {
        if self.is_root() { name.into() } else { format!("{}/{name}", self.0) }
    }

    /// What a `path` is called here, unless it lies outside. That has a slash if it lies in a namespace further down.
    pub fn relative<'a>(&self, path: &'a str) -> Option<&'a str> {
        if self.is_root() { Some(path) } else { path.strip_prefix(&self.0)?.strip_prefix('/') }
    }

    /// Refuses a table's `name` that would reach into another namespace.
    pub fn check_is_own(name: &str) -> Result<(), Invalid> {
        match name.contains('/') {
            true => Err(Invalid(format!(
                "a table's name has no slash, but {name:.200?} has: for another namespace's table, connect to that namespace"
            ))),
            false => Ok(()),
        }
    }

    /// Refuses all but a table's name, with or without a namespace before it.
    pub fn check_path(path: &str) -> Result<(), Invalid> {
        match path.rsplit_once('/') {
            Some((namespace, name)) => Self::check(namespace).and(TableInfo::check_name(name)),
            None => TableInfo::check_name(path),
        }
    }

    fn check(text: &str) -> Result<(), Invalid> {
        if text.len() <= MAX_BYTES && text.split('/').all(|name| TableInfo::check_name(name).is_ok()) {
            return Ok(());
        }
        Err(Invalid(format!(
            "a namespace is up to {MAX_BYTES} bytes of names with slashes between them, such as exp/1234. Each name has \
             letters, digits, '_', '-' and '.', and begins with none of the last two"
        )))
    }
}

impl TableInfo {
    /// The token for the hidden tables of a load in this `namespace`. Below the root it ends in the namespace's depth, so
    /// that whoever sees one of them knows whose load it is.
    pub fn load_token(random: u64, namespace: &Namespace) -> String {
        match namespace.depth() {
            0 => format!("{random:016x}"),
            depth => format!("{random:016x}.{depth}"),
        }
    }

    /// The [depth](Namespace::depth) of the namespace whose restore or import is filling it, if it is hidden.
    pub fn loaders_depth(&self) -> Option<usize> {
        let (_, token) = self.name.split_once(' ')?;
        let depth = token.trim_end_matches(')').rsplit_once('.');
        Some(depth.and_then(|(_, depth)| depth.parse().ok()).unwrap_or(0))
    }

    /// Whether it is being filled by a restore in a namespace above this one, which may have tables that this cannot see.
    pub fn is_restored_from_above(&self, namespace: &Namespace) -> bool {
        self.heartbeats > 0 && self.loaders_depth().is_some_and(|it| it < namespace.depth())
    }
}

/// An empty text is refused, so that a variable which was never set does not stand for every namespace.
impl FromStr for Namespace {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        if text == "/" { Ok(Self::default()) } else { Self::check(text).map(|()| Self(text.into())) }
    }
}

impl TryFrom<String> for Namespace {
    type Error = Invalid;

    fn try_from(text: String) -> Result<Self, Invalid> {
        if text.is_empty() { Ok(Self::default()) } else { text.parse() }
    }
}

impl From<Namespace> for String {
    fn from(namespace: Namespace) -> Self {
        namespace.0
    }
}

impl fmt::Display for Namespace {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.pad(if self.is_root() { "/" } else { &self.0 })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_namespace_includes_only_whole_names_below_it() {
        let of = |text: &str| text.parse::<Namespace>().unwrap();
        assert!(["exp", "exp/1", "exp/1/2"].iter().all(|it| of("exp").includes(&of(it))));
        assert!(["/", "ex", "exp2", "exp.1", "prod/exp"].iter().all(|it| !of("exp").includes(&of(it))));
        assert!(of("/").includes(&of("exp")));
        assert_eq!(
            ["exp/ads", "exp", "exp2/ads"].map(|it| of("exp").relative(it)),
            [Some("ads"), None, None]
        );
    }

    #[test]
    fn nothing_that_could_lead_out_of_a_folder_is_a_namespace() {
        for text in
            ["", "..", "exp/..", "exp/../prod", "/exp", "exp/", "exp//1", "a b", "a\\b", "a\0", "a\u{2215}b"]
        {
            assert!(text.parse::<Namespace>().is_err(), "{text:?}");
            assert!(Namespace::check_path(&format!("{text}/ads")).is_err(), "{text:?}");
        }
    }
}
