//! Random seeds, staged scenarios and planted bugs. They share one executable, so the product is linked once.

mod authors;
mod expiry;
mod failure_detection;
mod jobs;
mod loads;
mod no_room;
mod old_map;
mod operator;
mod planted;
mod scenarios;
mod seeds;
mod staging;
mod storage;
