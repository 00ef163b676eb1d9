//! Random seeds, staged scenarios and planted bugs. They share one executable, so the product is linked once.

mod failure_detection;
mod jobs;
mod no_room;
mod old_map;
mod operator;
mod planted;
mod scenarios;
mod seeds;
mod staging;
mod storage;
