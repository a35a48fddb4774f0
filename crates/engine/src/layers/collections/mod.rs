//! Sorted collections, as B+trees whose pages are ordinary keys.
//!
//! The root is the user's own key, so a small collection is one key. Other pages are in
//! [`Space::Page`](leaseflow_protocol::Space::Page).
//!
//! - The leaves partition the order of sort keys. A range reads every leaf that overlaps what it
//!   gives, and the path to them. So a phantom is an ordinary conflict on a key.
//! - No page is empty, and so a collection with no entries is no key.
//! - A parent has a *floor* for each child: it has at least that many items. So a range knows which
//!   pages will do before it has seen any, and takes one round of gathering for each level.
//!
//! Pages are never merged, and have no links to their siblings, or a write would touch more of them.
//!
//! A store that goes back may leave each page as it was at a moment of its own. So a page counts only
//! within the *bounds* that its parent gives it, and no change may show or hide anything but its own
//! entries, even if a page has more, or two parents.
//!
//! | Module | Is |
//! |---|---|
//! | `page` | How one page is named and stored |
//! | `tree` | Getting at one collection's pages |
//! | `search`, `update` | Reading a tree, and changing it |
//! | `buffer` | One run's calls, whose writes wait until it ends |
//! | `walk` | Every leaf, for an export |

mod buffer;
mod descent;
mod page;
mod search;
#[cfg(test)]
mod tests;
mod tree;
mod update;
mod walk;

pub(crate) use self::buffer::Collections;
pub use self::descent::Descent;
pub(crate) use self::page::is_sound_page;
pub use self::page::{collection_of_page, entries_in};
pub use self::walk::Walk;
