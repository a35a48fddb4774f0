//! Shards that are long enough to be read in several ranges at once.

use leaseflow_archive::{Archive, Moment, Name, Pair};
use leaseflow_protocol::{Key, Space};
use serde_json::json;

use super::{lines_of, url_in};
use crate::backup::beside;
use crate::harness::TestCluster;

#[tokio::test]
async fn an_export_and_a_base_of_a_long_shard_have_each_key_once() {
    let test = TestCluster::start().await;
    let (api, url) = (test.worker(0), url_in(&test.place));
    let in_first_slot =
        (0..).map(|it| format!("large:{it}")).filter(|it| Key::user(it).slot() == 0);
    let large = in_first_slot.take(100).map(|name| (name, "x".repeat(60_000)));
    let mut pairs =
        Vec::from_iter(large.chain((0..5000).map(|it| (it.to_string(), String::new()))));
    pairs.sort();
    let lines =
        pairs.iter().map(|(key, value)| format!("{}\n", json!({"key": key, "value": value})));
    let file = test.place.write("keys.jsonl", &String::from_iter(lines));
    beside(api, &["import", &file]).await.succeeds();
    let check = |what, mut names: Vec<String>| {
        names.sort();
        assert!(names.iter().eq(pairs.iter().map(|it| &it.0)), "{what} has {} keys", names.len());
    };

    let exported = lines_of(api, &["export"]).await;
    check("the export", exported.iter().map(|it| it["key"].as_str().unwrap().into()).collect());

    beside(api, &["archive", "start", &url]).await.succeeds();
    let archive = Archive::open(&url).await.unwrap();
    let (Moment { timeline, base, .. }, mut names) =
        (archive.moment(None).await.unwrap(), Vec::new());
    let take = |names: &mut Vec<_>, (key, _): Pair| {
        names.extend((key.space() == Space::User).then(|| key.name().to_owned()));
    };
    for page in base.pages {
        names = archive.fold(timeline, Name::Page(base.after, page), names, take).await.unwrap();
    }
    check("the base", names);
}
