//! Throwaway switches, which a benchmark changes each second.
#![allow(missing_docs, clippy::all)]

use std::os::fd::AsRawFd;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

static SWITCHES: LazyLock<&'static [AtomicU32]> = LazyLock::new(|| {
    let Ok(path) = std::env::var("LAB") else { return Vec::from_iter((0..64).map(|_| 0.into())).leak() };
    let file = std::fs::File::options().read(true).write(true).open(path).unwrap();
    unsafe {
        let map = libc::mmap(std::ptr::null_mut(), 4096, 3, libc::MAP_SHARED, file.as_raw_fd(), 0);
        std::slice::from_raw_parts(map.cast(), 64)
    }
});

pub fn get(switch: usize) -> u32 {
    SWITCHES[switch].load(Relaxed)
}

pub fn or(switch: usize, usual: u32) -> u32 {
    Some(get(switch)).filter(|it| *it > 0).unwrap_or(usual)
}

pub fn enter(second: usize) {
    let Ok(plan) = std::env::var("LAB_PLAN") else { return };
    let Some(row) = plan.split(';').nth(second) else { return };
    row.split(',').zip(*SWITCHES).for_each(|(it, to)| to.store(it.parse().unwrap(), Relaxed));
    SWITCHES[63].store(second as u32, Relaxed);
}
