//! `embank serve`: one part of a model's versions, behind the Open Inference Protocol.
//!
//! There are two models. `rows` takes a tensor of ids for each table, and gives their rows. `dense` gives the dense weights.
//! A call is answered from one version: the reader that takes it chooses that, and names it to the readers of the other parts.

mod admission;
mod calls;
mod following;
mod health;
mod inputs;
mod listening;
mod lookup;
mod messages;
mod monitor;
mod peers;

use std::sync::Arc;

use embank_checkpoint::Location;
use embank_link::Security;
use embank_wire::{Error, Result};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};

pub use self::monitor::{CallCounts, Monitor};
use self::peers::Peer;
use crate::{Selection, TablePart, Versions};

/// What one reader serves, and how.
pub struct ServeConfig {
    /// Where the versions appear.
    pub url: String,
    /// The part of each table that it holds.
    pub part: TablePart,
    /// The `host:port` of every part's reader in order, or none.
    pub peers: Vec<String>,
    /// Where to listen.
    pub listen: String,
    /// How many versions it answers for.
    pub versions: usize,
    /// See [`Versions::pinned_to`].
    pub pin: Option<u64>,
    /// See [`Versions::new`].
    pub memory_bytes: u64,
    /// Its tokens and certificates, in the namespace whose model it serves.
    pub security: Security,
    /// The `host:port` of the coordinators that judge teams' tokens, if it takes any.
    pub coordinators: Vec<String>,
}

/// What all calls share.
struct Reader {
    config: ServeConfig,
    admission: Arc<admission::Admission>,
    versions: Versions,
    /// The readers of the other parts, if it knows of them.
    peers: Vec<Arc<Peer>>,
    /// A permit for each byte of the answers that may be under way.
    answer_room: Arc<Semaphore>,
    calls: Mutex<CallCounts>,
}

impl Reader {
    fn is_stale(&self) -> bool {
        self.versions.is_stale() || self.peers.iter().any(|it| it.is_stuck())
    }
}

/// Serves until `stop`, and then finishes the calls under way. It tells `on_ready` its address once it has loaded the latest
/// version, or has found that there is none yet.
pub async fn serve(
    config: ServeConfig,
    stop: impl Future<Output = ()>,
    on_start: impl FnOnce(Monitor),
    on_ready: impl FnOnce(&str),
) -> Result<()> {
    let ServeConfig { part, ref peers, ref security, .. } = config;
    if ![0, part.count as usize].contains(&peers.len()) {
        return Err(Error::Invalid(format!(
            "--peers must name the readers of all {} parts in order, this one included; got {}",
            part.count,
            peers.len()
        )));
    }
    let others = (0..).zip(peers).filter(|&(number, _)| number != part.number);
    let peers = others.map(|(number, address)| Peer::start(TablePart { number, ..part }, address, security));
    let peers = peers.collect::<Result<_>>()?;
    let (location, socket) =
        (Location::open(&config.url)?, embank_link::listen(&config.listen, security).await);
    let socket = socket.map_err(|why| Error::Invalid(why.to_string()))?;
    let address = socket.local_addr().map_err(|why| Error::Invalid(why.to_string()))?;

    let versions =
        Versions::new(Selection { part, ..Selection::default() }, config.memory_bytes, |step| step())
            .pinned_to(config.pin);
    let answer_room = Arc::new(Semaphore::new(calls::ANSWER_ROOM_BYTES));
    let admission = admission::Admission::new(config.security.clone(), config.coordinators.clone());
    let reader =
        Arc::new(Reader { config, admission, versions, peers, answer_room, calls: Mutex::default() });
    on_start(Monitor(reader.clone()));
    let ((tell_started, started), follower) = (oneshot::channel(), reader.clone());
    std::thread::spawn(move || following::follow(&follower, &location, tell_started));
    let starting = async {
        started.await.expect("following never ends").map(|()| on_ready(&address.to_string()))?;
        std::future::pending().await
    };
    tokio::select! {
        () = listening::accept_until(stop, socket, reader) => Ok(()),
        failed = starting => failed,
    }
}
