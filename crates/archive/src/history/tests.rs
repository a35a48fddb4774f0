use super::*;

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
    let archive = dated(&folder, &[&[50_000, 50_500, 51_000], &[10_000, 10_500, 60_000]]).await;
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
