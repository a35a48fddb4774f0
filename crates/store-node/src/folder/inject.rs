//! Makes file operations fail, for whatever code in this test program calls them.
//!
//! RocksDB, raft-engine and the standard library are all linked into the program, so its own
//! definitions of the C library's functions take the place of the real ones.

use std::ffi::{CStr, OsStr, c_char, c_int, c_uint, c_void};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock, RwLock};

use libc::{EIO, EMFILE, ENFILE, ENOMEM, ENOSPC, FILE};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Operation {
    Open,
    List,
    Stat,
    Read,
    Write,
    Sync,
    Resize,
    Rename,
    Remove,
    MakeFolder,
}

/// Each kind of operation, with the shortages and the read errors that can stop it.
pub(crate) const FAILURES: [(Operation, &[c_int]); 10] = [
    (Operation::Open, &[EMFILE, ENFILE, ENOMEM, ENOSPC]),
    (Operation::List, &[EMFILE, ENOMEM]),
    (Operation::Stat, &[ENOMEM, EIO]),
    (Operation::Read, &[EIO, ENOMEM]),
    (Operation::Write, &[ENOSPC, ENOMEM]),
    (Operation::Sync, &[ENOSPC, ENOMEM]),
    (Operation::Resize, &[ENOSPC]),
    (Operation::Rename, &[ENOSPC]),
    (Operation::Remove, &[ENOMEM]),
    (Operation::MakeFolder, &[ENOSPC]),
];

/// Gives the error with which an operation on a path should fail, if it should.
type Rule = dyn Fn(Operation, &Path) -> Option<c_int> + Send + Sync;

static RULES: RwLock<Vec<Arc<Rule>>> = RwLock::new(Vec::new());

/// Holds until it is dropped.
pub(crate) struct Injection(Arc<Rule>);

impl Injection {
    pub(crate) fn under(
        root: &Path,
        rule: impl Fn(Operation, &Path) -> Option<c_int> + Send + Sync + 'static,
    ) -> Self {
        let root = root.canonicalize().unwrap();
        let rule: Arc<Rule> =
            Arc::new(move |operation, path| rule(operation, path.strip_prefix(&root).ok()?));
        RULES.write().unwrap().push(rule.clone());
        Self(rule)
    }
}

impl Drop for Injection {
    fn drop(&mut self) {
        RULES.write().unwrap().retain(|rule| !Arc::ptr_eq(rule, &self.0));
    }
}

fn failure(operation: Operation, path: impl FnOnce() -> PathBuf) -> Option<c_int> {
    // Copied, since a rule may take its time.
    let rules = RULES.read().unwrap().clone();
    let path = (!rules.is_empty()).then(path)?;
    rules.iter().find_map(|rule| rule(operation, &path))
}

fn opened(descriptor: c_int) -> PathBuf {
    std::fs::read_link(format!("/proc/self/fd/{descriptor}")).unwrap_or_default()
}

/// `name` must be null or a C string.
unsafe fn named(folder: c_int, name: *const c_char) -> PathBuf {
    // SAFETY: the caller vouches for it.
    let name = if name.is_null() { c"" } else { unsafe { CStr::from_ptr(name) } };
    let name = Path::new(OsStr::from_bytes(name.to_bytes()));
    if name.is_absolute() { name.into() } else { opened(folder).join(name) }
}

macro_rules! interpose {
    ($($operation:ident [$($function:ident)|+] $signature:tt -> $result:ty = $failed:expr, $path:expr;)+) => {
        $($(interpose!(@one $operation $function $signature $result, $failed, $path);)+)+
    };
    (@one $operation:ident $function:ident ($($name:ident: $type:ty),*) $result:ty, $failed:expr, $path:expr) => {
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $function($($name: $type),*) -> $result {
            type Real = unsafe extern "C" fn($($type),*) -> $result;
            static REAL: OnceLock<Real> = OnceLock::new();
            let symbol = concat!(stringify!($function), "\0").as_ptr().cast();
            // SAFETY: the arguments are those of the real function, which has this signature.
            unsafe {
                if let Some(error) = failure(Operation::$operation, || $path) {
                    *libc::__errno_location() = error;
                    return $failed;
                }
                let find = || std::mem::transmute::<*mut c_void, Real>(libc::dlsym(libc::RTLD_NEXT, symbol));
                REAL.get_or_init(find)($($name),*)
            }
        }
    };
}

type Name = *const c_char;
type Buffer = *mut c_void;
const HERE: c_int = libc::AT_FDCWD;

interpose! {
    Open [open|open64] (name: Name, flags: c_int, mode: c_uint) -> c_int = -1, named(HERE, name);
    Open [openat|openat64] (at: c_int, name: Name, flags: c_int, mode: c_uint) -> c_int = -1, named(at, name);
    List [opendir] (name: Name) -> Buffer = std::ptr::null_mut(), named(HERE, name);
    Stat [stat|stat64] (name: Name, found: Buffer) -> c_int = -1, named(HERE, name);
    Stat [fstat|fstat64] (file: c_int, found: Buffer) -> c_int = -1, opened(file);
    Stat [statx] (at: c_int, name: Name, flags: c_int, mask: c_uint, found: Buffer) -> c_int = -1, named(at, name);
    Stat [access] (name: Name, mode: c_int) -> c_int = -1, named(HERE, name);
    Read [read] (file: c_int, bytes: Buffer, count: usize) -> isize = -1, opened(file);
    Read [pread|pread64] (file: c_int, bytes: Buffer, count: usize, offset: i64) -> isize = -1, opened(file);
    Read [fread_unlocked] (bytes: Buffer, size: usize, count: usize, file: *mut FILE) -> usize = 0, opened(libc::fileno(file));
    Write [write] (file: c_int, bytes: Buffer, count: usize) -> isize = -1, opened(file);
    Write [pwrite|pwrite64] (file: c_int, bytes: Buffer, count: usize, offset: i64) -> isize = -1, opened(file);
    Sync [fsync|fdatasync] (file: c_int) -> c_int = -1, opened(file);
    Resize [ftruncate|ftruncate64] (file: c_int, length: i64) -> c_int = -1, opened(file);
    Resize [fallocate] (file: c_int, mode: c_int, offset: i64, length: i64) -> c_int = -1, opened(file);
    Rename [rename|link] (from: Name, to: Name) -> c_int = -1, named(HERE, from);
    Remove [unlink|rmdir] (name: Name) -> c_int = -1, named(HERE, name);
    Remove [unlinkat] (at: c_int, name: Name, flags: c_int) -> c_int = -1, named(at, name);
    MakeFolder [mkdir] (name: Name, mode: c_uint) -> c_int = -1, named(HERE, name);
}
