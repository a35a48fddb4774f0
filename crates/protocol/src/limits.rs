//! The sizes that the public contract allows. The first five are defaults, which a workflow may set.

/// Distinct keys that one workflow may touch.
pub const WORKFLOW_KEYS_MAX: usize = 64;
/// The length of a key's name.
pub const KEY_BYTES_MAX: usize = 512;
/// The length of a value, as JSON.
pub const VALUE_BYTES_MAX: usize = 64 << 10;
/// The length of a workflow's arguments, as JSON.
pub const ARGUMENTS_BYTES_MAX: usize = 1 << 20;
/// The length of a workflow's result, as JSON.
pub const RESULT_BYTES_MAX: usize = 64 << 10;
/// Arguments up to this length parse in a few milliseconds, however dense they are.
pub const SMALL_ARGUMENTS_BYTES_MAX: usize = 64 << 10;
/// How far a workflow may raise its own limit on keys.
pub const WORKFLOW_KEYS_CEILING: usize = 256;
/// The same for values and its result. A claim of 128 such keys, with their before-images, must
/// fit in one reply from the store.
pub const VALUE_BYTES_CEILING: usize = 256 << 10;
/// The same for those two multiplied, since all its writes go in one journal entry.
pub const WORKFLOW_BYTES_CEILING: usize = 16 << 20;
/// The length of a journal entry that every store takes. Any workflow's writes fit, with the
/// before-images of its keys and pages.
pub const ENTRY_BYTES_MAX: usize = 224 << 20;
/// Keys that one claim or read at the store may name. It bounds the memory that its reply takes.
pub const CALL_KEYS_MAX: usize = 1024;
/// The length of a client's id.
pub const ID_BYTES_MAX: usize = 256;
/// Keys in one batch of an import.
pub const IMPORT_KEYS_MAX: usize = 1024;
/// Names and values in one batch of an import.
pub const IMPORT_BYTES_MAX: usize = 1 << 20;
/// Keys in the first page of a listing, or in one with values.
pub const LISTING_KEYS_MAX: u16 = 1000;
/// Keys in any other. A page costs a seek in every slot, however short it is.
pub const LONG_PAGE_KEYS_MAX: u16 = 20_000;
/// The length of a deployment, once compiled.
pub const DEPLOYMENT_BYTES_MAX: usize = 4 << 20;
/// How long a request waits when its client names no timeout.
pub const TIMEOUT_MS_DEFAULT: u32 = 10_000;
/// The shortest id window.
pub const ID_WINDOW_MS_MIN: u64 = 1000;
/// Events and timers that one workflow may make.
pub const WORKFLOW_MESSAGES_MAX: usize = 256;
/// Their values and arguments together, as JSON. Each is limited as a value is.
pub const WORKFLOW_MESSAGE_BYTES_MAX: usize = 256 << 10;
/// The length of a topic's name.
pub const TOPIC_BYTES_MAX: usize = 128;
/// How far ahead a timer may be: ten years. Anything more is surely in the wrong unit.
pub const TIMER_DELAY_MS_MAX: u64 = 3653 * 24 * 3600 * 1000;
/// Events that one call may receive or acknowledge.
pub const EVENTS_PER_CALL_MAX: usize = 10_000;
/// Items in a sort key.
pub const SORT_KEY_ITEMS_MAX: usize = 8;
/// The length of a sort key, as JSON.
pub const SORT_KEY_BYTES_MAX: usize = 512;
/// The same, together with its value.
pub const COLLECTION_ENTRY_BYTES_MAX: usize = 1024;
/// Entries that a range gives unless it has a limit of its own.
pub const RANGE_ENTRIES_DEFAULT: usize = 100;
/// The highest such limit.
pub const RANGE_ENTRIES_MAX: usize = 1000;
/// Puts and deletes of entries in one workflow.
pub const WORKFLOW_ENTRY_WRITES_MAX: usize = 10_000;
/// Pages of collections that one workflow may touch. The longest range fits, even if each of its
/// entries is alone in a leaf, and that in its parent and grandparent.
pub const WORKFLOW_PAGES_MAX: usize = 4096;
