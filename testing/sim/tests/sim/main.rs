//! Random seeds, staged scenarios and planted bugs. They share one executable, so the product is linked once.

mod accepted_loss;
mod archives;
mod authors;
mod expiry;
mod failure_detection;
mod former_rows;
mod interrupted_copies;
mod jobs;
mod joining;
mod kept_copies;
mod loads;
mod no_room;
mod old_map;
mod operator;
mod planted;
mod restarts;
mod roll_backs;
mod scenarios;
mod seeds;
mod slow_servers;
mod staging;
mod storage;
mod third_holder;
mod tier;
mod windows;
