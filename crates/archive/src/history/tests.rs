use leaseflow_protocol::Tenure;
use leaseflow_protocol::feed::Transaction;

use super::*;
use crate::feed::Filter;

/// It has a timeline for each list of its cuts' dates.
async fn dated(folder: &tempfile::TempDir, timelines: &[&[u64]]) -> Archive {
    let archive =
        Archive::create(&format!("file://{}", folder.path().display()), "a").await.unwrap();
    for (timeline, dates) in (1..).zip(timelines) {
        for (tick, &unix_ms) in (1..).zip(*dates) {
            let mut stored = StoredCut::default();
            stored.cut.unix_ms = unix_ms;
            archive.put(Timeline(timeline), Name::Cut(Tick(tick)), [stored]).await.unwrap();
        }
        let base = Base {
            after: Tick(0),
            good_from: Tick(1),
            good_from_ms: dates[0],
            pages: vec![],
            keys: 0,
        };
        archive.put_base(Timeline(timeline), base).await.unwrap();
    }
    archive
}

/// Each cut is its timeline, its tick and its date.
fn either(cuts: [[u64; 3]; 2]) -> Error {
    ambiguous(cuts.map(|[timeline, tick, date_ms]| (Timeline(timeline), (Tick(tick), date_ms))))
}

async fn date_by(archive: &Archive, to_ms: u64) -> Result<u64, Error> {
    archive.moment(Some(to_ms)).await.map(|it| it.cut.cut.unix_ms)
}

#[tokio::test]
async fn an_earlier_base_that_is_dated_ahead_does_not_pass_for_a_later_time() {
    let folder = tempfile::tempdir().unwrap();
    let archive = dated(&folder, &[&[50_000, 50_500, 51_000], &[40_000, 40_500, 41_000]]).await;
    assert_eq!(date_by(&archive, 50_600).await, Err(either([[1, 2, 50_500], [2, 3, 41_000]])));
    assert_eq!(archive.moment(Some(41_000)).await, archive.moment(None).await);
}

#[tokio::test]
async fn a_later_base_that_is_dated_behind_does_not_pass_for_an_earlier_time() {
    let folder = tempfile::tempdir().unwrap();
    // The second timeline's clock is put right before its last cut.
    let archive =
        dated(&folder, &[&[50_000, 50_500, 51_000], &[10_000, 10_500, 60_000, 60_500, 61_000]])
            .await;
    for to_ms in [50_500, 50_600] {
        assert_eq!(date_by(&archive, to_ms).await, Err(either([[1, 2, 50_500], [2, 2, 10_500]])));
    }
    assert_eq!(date_by(&archive, 55_000).await, Err(either([[1, 3, 51_000], [2, 2, 10_500]])));
    assert_eq!(date_by(&archive, 60_000).await, Ok(60_000));
}

#[tokio::test]
async fn a_date_that_two_cuts_have_is_refused_and_a_cursor_gives_either() {
    let (before, after) = ([50_000, 50_500, 51_000, 51_500], [50_400, 50_900, 51_400, 51_900]);
    let in_one = [before, after].concat();
    let cases: [(&[&[u64]], _); 2] = [(&[&in_one], [1, 6]), (&[&before, &after], [2, 2])];
    for (timelines, [timeline, tick]) in cases {
        let folder = tempfile::tempdir().unwrap();
        let archive = dated(&folder, timelines).await;
        let refusal = date_by(&archive, 51_100).await.unwrap_err();
        assert_eq!(refusal, either([[1, 3, 51_000], [timeline, tick, 50_900]]));
        let mut dates = Vec::new();
        for advice in refusal.to_string().split("--to ").skip(1) {
            let cursor = advice.split(';').next().unwrap().parse().unwrap();
            dates.push(archive.moment_before(cursor).await.unwrap().cut.cut.unix_ms);
        }
        assert_eq!(dates, [51_000, 50_900]);
        assert_eq!(date_by(&archive, 50_100).await, Ok(50_000));
        assert_eq!(date_by(&archive, 51_900).await, Ok(51_900));
        for (timeline, tick) in [(1, 0), (1, 9), (3, 1)] {
            let beyond = archive.moment_before(Cursor::after(Timeline(timeline), Tick(tick))).await;
            assert!(matches!(beyond, Err(Error::Refused(_))), "{beyond:?}");
        }
    }
}

#[tokio::test]
async fn neither_a_short_gap_nor_a_clock_that_was_far_ahead_puts_a_date_in_doubt() {
    let folder = tempfile::tempdir().unwrap();
    let archive = dated(&folder, &[&[50_000, 50_500], &[51_000, 900_000, 52_000, 52_500]]).await;
    assert_eq!(date_by(&archive, 51_100).await, Ok(51_000));
    assert_eq!(date_by(&archive, 52_100).await, Ok(52_000));
}

#[tokio::test]
async fn a_clock_that_left_for_a_moment_and_came_back_puts_the_dates_that_it_gave_in_doubt() {
    // Ten cuts are dated 300 s early.
    let date_ms =
        |tick: u64| 1_000_000 + tick * 500 - u64::from((810..820).contains(&tick)) * 300_000;
    let folder = tempfile::tempdir().unwrap();
    let archive = dated(&folder, &[&Vec::from_iter((1..=900).map(date_ms))]).await;
    for tick in 2..=900 {
        let dates = [tick - 1, tick].map(date_ms);
        archive.note_any_setback(Timeline(1), Tick(tick), dates).await.unwrap();
    }
    let twins = [215, 815].map(|tick| [1, tick, date_ms(tick)]);
    assert_eq!(date_by(&archive, date_ms(215)).await, Err(either(twins)));
    assert_eq!(date_by(&archive, date_ms(400)).await, Ok(date_ms(400)));
}

/// Cut N is whole until N half seconds, and has commits unless it is `idle`. Those from 10 to 40 were
/// put off until 20.2 s. The archive ends at `last`.
async fn put_off(folder: &tempfile::TempDir, is_noted: bool, idle: &[u64], last: u64) -> Archive {
    let archive = dated(folder, &[&[500]]).await;
    for tick in 2..=last {
        let mut stored = StoredCut::default();
        stored.cut.unix_ms = if (10..=40).contains(&tick) { 20_200 } else { tick * 500 };
        stored.cut.tenures.extend((!idle.contains(&tick)).then_some(Tenure(1)));
        let segment = Name::Segment(Tick(tick), Tenure(1));
        archive.put(Timeline(1), segment, Vec::<Transaction>::new()).await.unwrap();
        let noted = (stored, is_noted.then_some(tick * 500));
        archive.put_cut(Timeline(1), Tick(tick), noted).await.unwrap();
    }
    archive
}

#[tokio::test]
async fn a_time_between_the_two_times_of_a_cut_is_refused_with_a_cursor_for_each_side() {
    for is_noted in [true, false] {
        let folder = tempfile::tempdir().unwrap();
        let archive = put_off(&folder, is_noted, &[], 50).await;
        for (to_ms, date_ms) in [(4600, 4500), (20_300, 20_200), (22_100, 22_000)] {
            assert_eq!(date_by(&archive, to_ms).await, Ok(date_ms));
        }
        let refusal = date_by(&archive, 15_000).await.unwrap_err();
        let cursors = [9, 30].map(|tick| Cursor::after(Timeline(1), Tick(tick)).to_string());
        assert!(cursors.iter().all(|it| refusal.to_string().contains(it)), "{refusal}");
        let (first, last) = ((Tick(1), 500), (Tick(50), 25_000));
        let kept = crate::feed::Kept { timeline: Timeline(1), first, last, reason: String::new() };
        assert_eq!(archive.cut_at(&kept, 15_000).await, Err(refusal));
    }
}

#[tokio::test]
async fn cuts_that_were_put_off_and_have_no_commits_put_no_time_in_doubt() {
    let folder = tempfile::tempdir().unwrap();
    let archive = put_off(&folder, true, &Vec::from_iter(10..=30), 50).await;
    assert_eq!(date_by(&archive, 15_000).await, Ok(4500));
    assert!(date_by(&archive, 19_000).await.is_err());
}

#[tokio::test]
async fn a_timeline_that_ends_among_cuts_that_were_put_off_ends_where_it_is_whole() {
    for is_noted in [true, false] {
        let folder = tempfile::tempdir().unwrap();
        let archive = put_off(&folder, is_noted, &[], 14).await;
        assert_eq!(archive.stretches(Timeline(0)).await.unwrap()[0].whole_ms, 7000);
        let refusal = date_by(&archive, 20_200).await.unwrap_err().to_string();
        let cursor = Cursor::after(Timeline(1), Tick(14));
        assert!(refusal.contains(&format!("after {}; ", time(7000))), "{refusal}");
        assert!(refusal.ends_with(&format!("--to {cursor}")), "{refusal}");

        let feed = archive.feed(Cursor::after(Timeline(1), Tick(12)), Tick(14), Filter::default());
        let cuts: Vec<_> = feed.and_then(|cut| cut.step()).try_collect().await.unwrap();
        for ((text, _), whole_ms) in cuts.into_iter().zip([6500, 7000]) {
            assert!(String::from_utf8(text).unwrap().contains(&time(whole_ms).to_string()));
        }
        // An earlier release reads only the date.
        assert_eq!(archive.date_of(Timeline(1), Tick(14)).await, Ok(20_200));
    }
}
