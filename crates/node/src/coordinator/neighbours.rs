//! What a coordinator can see for itself of the servers that run beside it, under the same kernel.
//!
//! Over a network nothing shows that a process has ended: a firewall refuses connections just as an empty port does.

use std::path::Path;

use embank_placement::{Contact, Member};

use super::Coordinator;
use crate::{LockedDir, host};

/// Tells the placement which of the servers that it does not hear have ended for certain.
pub(super) fn note_exits(coordinator: &Coordinator) {
    let mut placement = coordinator.placement.lock();
    let map = placement.map().clone();
    for (&server, entry) in map.servers.iter().filter(|(_, entry)| is_near(&entry.contact)) {
        let member = Member { server, incarnation: entry.incarnation };
        if placement.may_run_unheard(member) && host::has_exited(entry.contact.pid) {
            placement.handle_exited(member);
        }
    }
}

/// Whether that process has ended, and no other has started on its folder.
pub(super) async fn is_stopped(contact: Contact) -> bool {
    let look = move || {
        is_near(&contact) && host::has_exited(contact.pid) && LockedDir::is_free(Path::new(&contact.data))
    };
    // The folder may be on a disk that hangs.
    tokio::task::spawn_blocking(look).await.unwrap_or(false)
}

fn is_near(contact: &Contact) -> bool {
    contact.host != 0 && contact.host == host::fingerprint()
}
