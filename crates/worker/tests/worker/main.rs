//! Whole workers in this process, over real sockets, on a store in memory.

mod archive;
mod archive_copies;
mod audit;
mod batch;
mod cluster;
mod deadlines;
mod fast_path;
mod feed;
mod fixture;
mod fuzz;
mod going_back;
mod http;
mod promotion;
mod queries;
mod queues;
mod raising;
mod reads;
mod standby;
mod watches;
