//! A whole cluster in one thread: the real replicas, coordinators, caches and file formats, under a
//! clock, a network and disks that follow from one seed.
//!
//! [`Mode::run`] draws a [`Plan`], attacks the cluster with random [`Fault`]s, heals it, and checks that it
//! recovers. A named scenario drives a [`World`] by hand instead. Either way an oracle watches every
//! message, and a broken promise is a panic. The same seed gives the same run.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod attempt;
mod cache;
mod coordinator;
mod counting;
mod env;
mod fault;
mod former_copy;
mod frames;
mod half_broken;
mod hosts;
mod inject;
mod launcher;
mod loader;
mod mode;
mod nemesis;
mod old_map;
mod operator;
mod oracle;
mod plan;
mod promises;
mod removals;
mod retention;
mod rival;
mod roll_backs;
mod rules;
mod salvage;
mod server;
mod tier;
mod tier_attacks;
mod trainer;
mod transcript;
mod verdict;
mod watched;
mod windows;
mod worker;
mod workload;
mod world;

pub use env::Counters;
pub use fault::{DiskFault, Fault, Stop};
pub use hosts::Host;
pub use loader::LoadKind;
pub use mode::Mode;
pub use plan::{Objections, Plan, Trace, Training};
pub use tier::TierPlan;
pub use windows::WindowPlan;
pub use world::World;

/// The C library's takes an eighth of a run's time.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
