//! What a rehearsal keeps outside the sandbox is bounded. It has a process of its own, to count that.

use std::alloc::{GlobalAlloc, Layout, System};
use std::fs;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use leaseflow_protocol::Value;
use leaseflow_protocol::request::Outcome;
use leaseflow_protocol::workflow::{Ending, Invocation, Runner, Secret, Stop, Transaction};
use leaseflow_runtime::{Limits, Sandbox, compile};

struct Counting;

static BYTES: AtomicUsize = AtomicUsize::new(0);
static PEAK_BYTES: AtomicUsize = AtomicUsize::new(0);

// SAFETY: it only counts what the system's allocator does.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        PEAK_BYTES.fetch_max(BYTES.fetch_add(layout.size(), Relaxed) + layout.size(), Relaxed);
        // SAFETY: the caller keeps the same rules.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        BYTES.fetch_sub(layout.size(), Relaxed);
        // SAFETY: as in `alloc`.
        unsafe { System.dealloc(block, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Counting = Counting;

struct Sink;

impl Transaction for Sink {
    fn get(&mut self, _: &str) -> Result<Option<Value>, Stop> {
        Ok(None)
    }

    fn set(&mut self, _: &str, _: Option<Value>) -> Result<(), Stop> {
        Ok(())
    }

    fn emit(&mut self, _: &str, _: Value) -> Result<(), Stop> {
        Ok(())
    }
}

const ORDER: &str = "import { workflow } from 'leaseflow';
    let rate, last = 0;
    export const order = workflow({ run(tx, { counts, details }) {
      const record = { cents: rate ??= 2, details };
      for (const name of 'abcd') tx.put(name, record);
      tx.emit('orders', record);
      if (counts) tx.put(`receipt:${++last}`, 1);
    } });";

#[test]
fn a_rehearsal_takes_little_memory_whatever_the_arguments() {
    let folder = tempfile::tempdir().unwrap();
    fs::create_dir_all(folder.path().join("node_modules/app")).unwrap();
    fs::write(folder.path().join("node_modules/app/index.js"), ORDER).unwrap();
    fs::write(folder.path().join("main.ts"), "export * from 'app'").unwrap();
    let bundle = compile(&folder.path().join("main.ts")).unwrap();
    let list = |item: &str, count| format!("[{}]", vec![item; count].join(","));
    let nested = |inner: String| {
        format!(r#"{{"{}":"#, "k".repeat(190)).repeat(120) + &inner + &"}".repeat(120)
    };
    let limits = Limits { cpu_ms: 60_000, keys: 8, value_bytes: 1 << 20, ..Limits::default() };
    for bundle in [bundle.clone().marked_for_version_26(), bundle] {
        let mut sandbox = Sandbox::load(&bundle, limits).unwrap();
        let mut order = |counts: bool, details: &str| {
            let arguments = format!(r#"{{"counts":{counts},"details":{details}}}"#);
            let (arguments, secret) = (arguments.as_bytes(), Secret::default());
            let call = Invocation { workflow: "order", arguments, now_unix_ms: 1, seed: 1, secret };
            let before = BYTES.load(Relaxed);
            PEAK_BYTES.store(before, Relaxed);
            let ending = sandbox.run(call, &mut Sink);
            let grown_mib = (PEAK_BYTES.load(Relaxed) - before) >> 20;
            assert!(grown_mib < 128, "{grown_mib} MiB for {}", &details[..20]);
            matches!(ending, Ending::Finished(Outcome::Committed { .. }))
        };
        for details in [
            nested(list("0", 18_000)),
            list(r#"{"a":{"b":1}}"#, 20_000),
            list(r#"{"a":{"b":1}}"#, 60_000),
        ] {
            assert!(order(false, &details));
        }
        assert!(!order(true, &list("0", 70_000)));
    }
}
