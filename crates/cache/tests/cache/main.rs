//! The cache against real shards, with no replication between them and a network under the test's hand.

mod coherence;
mod ended_writers;
mod hostile;
mod local_steps;
mod memory;
mod rig;
mod writing;
