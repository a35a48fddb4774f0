//! The engine's part in the [archive](leaseflow_protocol::archive): timing commits, and having the
//! shell upload them.
//!
//! Each part is given a [time](leaseflow_protocol::time), and its executor writes a transcript of
//! it. Both go into the journal, behind the entry's after-images. A tick's entries are uploaded as
//! they were appended, so the engine's thread copies nothing more. No commit waits for an upload.
//!
//! | Module | Is |
//! |---|---|
//! | `pacing` | Holding back a burst that outruns the uploads |
//! | `recorder` | A tenure's clock, and which of its ticks are complete |
//! | `salvage` | Uploading what an ended tenure left in its journal |
//! | `shipment` | One tenure's segments, until they are uploaded and reported |
//! | `transcript` | What a part did, and how that is read back |

mod pacing;
mod recorder;
mod salvage;
mod shipment;
mod transcript;

pub(crate) use self::recorder::{Recorder, Timing};
pub(crate) use self::salvage::{Salvage, SalvageCall};
pub use self::shipment::{Upload, UploadId, UploadOutcome};
pub(crate) use self::transcript::{Transcript, Written};
