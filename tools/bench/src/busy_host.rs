//! Other programs on the same machine, which take half of its cores for a while.

use std::hint::spin_loop;
use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;

use crate::args::core_count;
use crate::load::go_ahead_of_the_nodes;
use crate::workload::sleep_until_second;

/// Spins on half the cores during `seconds` after `start`.
pub(crate) async fn take_half_the_cores(start: Instant, seconds: Range<usize>) -> Result<()> {
    if seconds.is_empty() {
        return Ok(());
    }
    sleep_until_second(start, seconds.start).await;
    let end = start + Duration::from_secs(seconds.end as u64);
    for _ in 0..core_count().div_ceil(2) {
        thread::Builder::new().name("busy-host".to_owned()).spawn(move || {
            go_ahead_of_the_nodes();
            while Instant::now() < end {
                spin_loop();
            }
        })?;
    }
    Ok(())
}
