//! The map's bytes in the register.
//!
//! ```text
//! whole    "embank map 2\n"        | CRC-32C of the body: u32 | body (protobuf)
//! change   "embank map change 1\n" | likewise
//! ```
//!
//! etcd keeps every value until it is compacted, and a restart changes the map hundreds of times. So there a large map
//! is a change to a *base*, which is a whole map under another key.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use embank_placement::{ClusterMap, MAX_MAP_BYTES, MapChange, Twin};
use embank_wire::{ServerId, frame};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

const WHOLE: &[u8] = b"embank map 2\n";
const CHANGE: &[u8] = b"embank map change 1\n";

pub(super) struct Stored {
    pub map: Arc<ClusterMap>,
    /// The last id given to a new data folder. None is given twice.
    pub last_server: ServerId,
}

/// A whole map that changes refer to.
#[derive(Clone)]
pub(super) struct Base {
    map: Arc<ClusterMap>,
    checksum: u32,
    pub bytes: usize,
}

#[derive(Serialize, Deserialize)]
struct Whole {
    /// Its catalog lacks the `twins`.
    map: ClusterMap,
    last_server: ServerId,
    twins: Vec<Twin>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Change {
    base_checksum: u32,
    change: MapChange,
    last_server: ServerId,
}

/// What the register can hold.
pub(super) enum Value {
    Whole(Stored),
    Change(Box<Change>),
}

impl Value {
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        if bytes.starts_with(CHANGE) {
            return Ok(Self::Change(unseal(CHANGE, bytes)?));
        }
        Ok(Self::Whole(Stored::decode(bytes)?))
    }
}

impl Stored {
    pub fn encode(&self) -> Result<Vec<u8>> {
        let bytes = seal_whole(&self.map, self.last_server);
        let size = bytes.len() - WHOLE.len() - size_of::<u32>();
        ensure!(size <= MAX_MAP_BYTES, "the map would take {size} bytes, over the limit of {MAX_MAP_BYTES}");
        Ok(bytes)
    }

    /// How many bytes [`Self::encode`] would give.
    pub fn size_of(map: &ClusterMap, last_server: ServerId) -> usize {
        seal_whole(map, last_server).len()
    }

    /// As a change to `base`, unless that is another cluster's.
    pub fn encode_against(&self, base: &Base) -> Option<Vec<u8>> {
        let change = MapChange::between(&base.map, &self.map)?;
        Some(seal(CHANGE, &Change { base_checksum: base.checksum, change, last_server: self.last_server }))
    }

    fn decode(bytes: &[u8]) -> Result<Self> {
        let Whole { mut map, last_server, twins } = unseal(WHOLE, bytes)?;
        Twin::put_back(twins, &mut map.catalog)
            .context("the stored map has a hidden copy of a table that it lacks")?;
        Ok(Self { map: map.into(), last_server })
    }
}

impl Base {
    /// The base that has these `bytes`, which are those of `map`.
    pub fn new(map: Arc<ClusterMap>, bytes: &[u8]) -> Self {
        // That of the body alone. With its own checksum in front, all bodies of one length might have the same.
        let body = &bytes[WHOLE.len() + size_of::<u32>()..];
        Self { map, checksum: frame::checksum(body), bytes: bytes.len() }
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        Ok(Self::new(Stored::decode(bytes)?.map, bytes))
    }
}

impl Change {
    /// The map, unless this is a change to another base.
    pub fn apply_to(&self, base: &Base) -> Option<Stored> {
        let base = Some(base).filter(|it| it.checksum == self.base_checksum)?;
        Some(Stored { map: self.change.apply_to(&base.map)?.into(), last_server: self.last_server })
    }
}

fn seal_whole(map: &ClusterMap, last_server: ServerId) -> Vec<u8> {
    let mut map = map.clone();
    let twins = Twin::take_from(&mut map.catalog);
    seal(WHOLE, &Whole { map, last_server, twins })
}

fn seal(magic: &[u8], value: &impl Serialize) -> Vec<u8> {
    let mut body = Vec::new();
    frame::serialize(value, &mut body);
    [magic, &frame::checksum(&body).to_le_bytes(), &body].concat()
}

fn unseal<T: DeserializeOwned>(magic: &[u8], bytes: &[u8]) -> Result<T> {
    let (checksum, body) = (bytes.strip_prefix(magic).and_then(<[u8]>::split_first_chunk))
        .context("what is stored is not a map that this release of embank can read")?;
    ensure!(frame::checksum(body) == u32::from_le_bytes(*checksum), "the stored map fails its checksum");
    frame::deserialize(body).context("the stored map cannot be read")
}
