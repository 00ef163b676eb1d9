//! Caches of clients that have declared no job, driven through their public calls against real shards.
//!
//! Jobs of several hosts need a primary's rounds, so the simulator tests those. `rounds` has only one host's side.

mod copies;
mod early_rows;
mod exactness;
mod expiry;
mod free_running;
mod hostile_network;
mod hot_rows;
mod large_steps;
mod loads;
mod memory;
mod outages;
mod rig;
mod rounds;
mod threads;
mod windows;
