//! A server's connections, by who is at the other end, and the memory that their frames share.
//!
//! Reports and pings never queue behind rows, since they have their own connections or datagrams. A primary's
//! heartbeats queue behind its own shard's log and copy, and if its lease lapses meanwhile, reads wait for the backup's
//! word. A peek never waits behind its own shard's bulk rows, but it can behind those of the server's other shards,
//! since a host has one connection to each server. Nothing has priority on a machine's link.

pub(super) mod buffers;
mod mailbox;
mod operators;
pub(super) mod peers;
pub(super) mod replies;
mod standing;
mod workers;

use std::sync::Arc;

use embank_link::Listener;
use embank_wire::Role;

use super::Server;
use crate::connection_slots::Use;

pub(super) async fn accept(server: Arc<Server>, mut listener: Listener) {
    loop {
        let (link, server) = (listener.accept().await, server.clone());
        let (peer, role) = (link.peer, link.role);
        let slot = match role {
            Role::Worker => server.connection_slots.take(Use::Lasting),
            Role::Operator | Role::Counter | Role::Saver => {
                server.connection_slots.take(Use::calls_of(&link))
            }
            Role::Node => None,
        };
        if slot.is_none() && role != Role::Node {
            server.metrics.count_refused_connection(server.open_files);
            continue;
        }
        tokio::spawn(async move {
            let ended = match &slot {
                Some(slot) if role == Role::Worker => workers::serve_connection(&server, link, slot).await,
                Some(slot) => {
                    slot.while_held(operators::serve_connection(&server, link)).await.unwrap_or(Ok(()))
                }
                None => peers::serve_connection(&server, link).await,
            };
            match ended {
                Err(embank_link::Error::Malformed(error)) => tracing::warn!(%peer, ?role, %error, "hung up"),
                _ => tracing::debug!(%peer, ?role, ?ended, "a connection ended"),
            }
        });
    }
}
