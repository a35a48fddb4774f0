use super::*;

/// It has a timeline for each list of its cuts' dates.
async fn dated(folder: &tempfile::TempDir, timelines: [[u64; 3]; 2]) -> Archive {
    let archive =
        Archive::create(&format!("file://{}", folder.path().display()), "a").await.unwrap();
    for (timeline, dates) in (1..).zip(timelines) {
        for (tick, unix_ms) in (1..).zip(dates) {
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

#[tokio::test]
async fn an_earlier_base_that_is_dated_ahead_does_not_pass_for_a_later_time() {
    let folder = tempfile::tempdir().unwrap();
    let archive = dated(&folder, [[50_000, 50_500, 51_000], [40_000, 40_500, 41_000]]).await;
    assert_eq!(archive.moment(Some(50_600)).await, Err(ambiguous(50_500, 41_000)));
    assert_eq!(archive.moment(Some(41_000)).await, archive.moment(None).await);
}

#[tokio::test]
async fn a_later_base_that_is_dated_behind_does_not_pass_for_an_earlier_time() {
    let folder = tempfile::tempdir().unwrap();
    // The second timeline's clock is put right before its last cut.
    let archive = dated(&folder, [[50_000, 50_500, 51_000], [10_000, 10_500, 60_000]]).await;
    let date_by = async |to_ms| archive.moment(Some(to_ms)).await.map(|it| it.cut.cut.unix_ms);
    assert_eq!(date_by(50_600).await, Err(ambiguous(50_500, 10_500)));
    assert_eq!(date_by(50_500).await, Ok(50_500));
    assert_eq!(date_by(55_000).await, Err(ambiguous(51_000, 10_500)));
    assert_eq!(date_by(60_000).await, Ok(60_000));
}
