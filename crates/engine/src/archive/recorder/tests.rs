//! One tenure's backlog, in simulated time.

use leaseflow_protocol::archive::Report;

use super::*;

const BYTES_MAX: usize = 256 << 20;

#[derive(Debug, Default, PartialEq)]
struct Seen {
    is_held_back: bool,
    is_exposed: bool,
    has_gap: bool,
}

/// Offers so much each millisecond for a minute. An upload takes `upload_ms` of its size.
fn run(bytes_per_ms: usize, upload_ms: impl Fn(usize) -> u64) -> Seen {
    let (url, owner, first, scanning) = Default::default();
    let (timeline, tenure) = (Timeline(1), Tenure(1));
    let archiving = Archiving { url, owner, timeline, clock_ms: 500, first, scanning };
    let (mut recorder, mut seen) = (Recorder::default(), Seen::default());
    recorder.handle_view(Some(&archiving), tenure, 0);
    let (entry, mut last, mut uploads) = (vec![0; bytes_per_ms].into(), Sequence(0), Vec::new());
    for now_ms in 0..60_000 {
        seen.is_held_back |= recorder.is_outrun();
        if !recorder.is_outrun() {
            last = last.next();
            let timing = recorder.begin_part(now_ms);
            recorder.end_part(&timing, SnapshotEpoch(0), Some((last, 0)));
            recorder.handle_closed(last, &entry);
        }
        match recorder.poll((tenure, "worker"), last, BYTES_MAX, now_ms) {
            Some((_, ArchiveRequest::Report(Report { uploaded, .. }))) => {
                seen.is_exposed |= uploaded.exposed.is_some();
                let reply = Reply::Archived { clock_ms: 500 + now_ms, uploaded };
                recorder.handle_reply(timeline, &reply, now_ms);
            }
            other => seen.has_gap |= other.is_some(),
        }
        while let Some(upload) = recorder.poll_upload(now_ms) {
            uploads.push((now_ms + upload_ms(upload.size_bytes()), upload.id));
        }
        for (_, id) in uploads.extract_if(.., |(due_ms, _)| *due_ms <= now_ms) {
            recorder.handle_uploaded(id, &UploadOutcome::Stored { portions: None }, now_ms);
        }
    }
    seen
}

#[test]
fn a_burst_that_outruns_a_sound_archive_is_held_back_and_makes_no_gap() {
    for burst_bytes_per_ms in [100_000, 500_000, 4_000_000] {
        for bytes_per_ms in [5000, 50_000] {
            let seen = run(burst_bytes_per_ms, |bytes| 1000 + (bytes / bytes_per_ms) as u64);
            assert!(seen.is_held_back && !seen.has_gap, "{burst_bytes_per_ms} {bytes_per_ms}");
        }
    }
}

#[test]
fn an_archive_that_is_slow_or_out_holds_no_payment_back() {
    assert_eq!(run(15_000, |_| 3000), Seen::default());
    let seen = run(15_000, |_| 1 << 30);
    assert_eq!(seen, Seen { is_held_back: false, is_exposed: true, has_gap: true });
}

#[test]
fn a_backlog_stays_in_the_journal_however_old_it_is() {
    assert_eq!(run(2000, |_| 1 << 30), Seen::default());
}
