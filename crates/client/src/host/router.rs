//! The thread that follows the routes, and gives them to the lanes. No row passes through it.

use std::sync::Arc;

use embank_wire::Routes;
use tokio::sync::mpsc;

use super::bad_paths::watch_paths;
use super::event::Event;
use super::queues::Message;
use super::route_watch::{report_last_losses, watch};
use super::seats::keep_seat;
use super::shared::Shared;

/// Runs until the cache is stopped.
pub(super) async fn run(
    shared: Arc<Shared>,
    coordinators: Vec<String>,
    routes: Routes,
    mut inbox: mpsc::Receiver<Event>,
) {
    tokio::spawn(watch(shared.clone(), coordinators.clone(), shared.router.clone()));
    for (number, address) in coordinators.iter().enumerate().filter(|_| shared.config.job.is_some()) {
        tokio::spawn(keep_seat(shared.clone(), number, address.clone()));
    }
    let mut routes = publish(&shared, routes);
    let latest = tokio::sync::watch::Sender::new(routes.clone());
    tokio::spawn(watch_paths(shared.clone(), coordinators.clone(), latest.subscribe()));
    loop {
        latest.send_replace(routes.clone());
        let event = tokio::select! {
            Some(event) = inbox.recv() => event,
            () = shared.stop_router.notified() => return report_last_losses(&shared, &coordinators).await,
        };
        match event {
            Event::Coordinator(trouble) => {
                let mut state = shared.state.lock();
                state.is_replaced &= trouble.is_some();
                state.coordinator_trouble = trouble;
            }
            Event::Replaced => shared.state.lock().is_replaced = true,
            Event::Routes(told) if told.revision > routes.revision => routes = publish(&shared, told),
            Event::NotPrimary(address, shards) if !routes.successors.is_empty() => {
                let (mut next, mut has_changed) = (Routes::clone(&routes), false);
                for shard in shards.into_iter().filter(|&shard| routes.address(shard) == Some(&address)) {
                    has_changed |= next.pass_to_successor(shard);
                }
                if has_changed {
                    routes = publish(&shared, next);
                }
            }
            Event::Routes(_) | Event::NotPrimary(..) => {}
        }
    }
}

fn publish(shared: &Shared, routes: Routes) -> Arc<Routes> {
    shared.change(|state| {
        state.routes = Some(routes.clone());
        state.group.handle_history(routes.history);
    });
    let routes = Arc::new(routes);
    shared.lanes.tell_all(|| Message::Routes(routes.clone()));
    routes
}
