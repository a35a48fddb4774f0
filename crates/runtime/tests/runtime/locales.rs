//! A built-in that needs `Intl` obeys its arguments or throws. `generated` compares what it gives.

use leaseflow_protocol::workflow::Runner;
use leaseflow_runtime::{Limits, Sandbox};

use crate::limits::cpu_time;
use crate::node::assert_as_in_node;
use crate::support::*;

#[test]
fn what_cannot_be_obeyed_throws_and_says_what_works() {
    for (call, advice) in [
        ("new Date(0).toLocaleDateString('de-DE')", "sv-SE"),
        ("new Date(0).toLocaleString('en-US', { weekday: 'long' })", "the local day and time"),
        ("new Date(0).toLocaleTimeString('en-US', { hour12: false })", "the local day and time"),
        ("new Date(0).toLocaleDateString('en-US', { month: 'long' })", "2-digit"),
        ("new Date(0).toLocaleDateString('en-US-u-ca-buddhist')", "sv-SE"),
        ("new Date(0).toLocaleString('en', { timeZone: 'New York' })", "Asia/Tokyo"),
        ("new Date(-1).toLocaleString('en', { timeZone: 'Europe/Oslo' })", "toISOString"),
        ("[new Date(0)].toLocaleString('ja-JP')", "sv-SE"),
        ("1.5.toLocaleString('de-DE')", "toFixed"),
        ("1.5.toLocaleString(['xx', 'de'])", "one locale"),
        ("1.5.toLocaleString('en', { style: 'percent' })", "toFixed"),
        ("1.5.toLocaleString('en', { style: 'currency', currency: 'JPY' })", "USD"),
        ("1.5.toLocaleString('en-CA', { style: 'currency', currency: 'USD' })", "en-US"),
        ("1n.toLocaleString('en', { notation: 'compact' })", "toFixed"),
        ("Uint8Array.of(1).toLocaleString('ar-EG')", "toFixed"),
        ("'a'.localeCompare('b', 'de', { usage: 'search' })", "sensitivity"),
        ("'a'.localeCompare('b', 'de-u-co-phonebk')", "de-AT"),
        ("'a'.localeCompare('b', 'kl')", "use en"),
        ("'a'.localeCompare('😀'[0])", "toWellFormed"),
        ("1.5.toLocaleString('en', new (class { get unit() { return 'day' } }))", "unit"),
        ("'a'.localeCompare('b'.repeat(2 << 20))", "1 MiB"),
        (r"'\u0f71'.repeat(200).localeCompare('\u0f71'.repeat(5000))", "runs of marks"),
        (
            r"((it) => it.localeCompare(it + 1))(('\u0f73'.repeat(400) + 'a').repeat(99))",
            "runs of marks",
        ),
        (r"'a'.localeCompare('a' + '\u0301\u0316'.repeat(9000))", "runs of marks"),
        ("'1'.localeCompare('٣'.repeat(9000), 'en', { numeric: true })", "or digits"),
        ("'i'.toLocaleUpperCase('tr')", "toUpperCase"),
        ("'I'.toLocaleLowerCase('az-AZ')", "toLowerCase"),
    ] {
        let ending = run_body(&format!("return {call}"));
        assert!(aborted_saying(&ending, "exception", advice), "{call}: {ending:?}");
    }
}

#[test]
fn the_manuals_local_day_follows_daylight_saving() {
    let manual = include_str!("../../../../docs/reference/workflows.md");
    let example = manual.lines().find(|line| line.starts_with("const day =")).unwrap();
    let mut sandbox = load(&main_with(&format!("{example} return day")));
    let mut day_at = |now_unix_ms| {
        let mut invocation = invocation("main", "null");
        invocation.now_unix_ms = now_unix_ms;
        sandbox.run(invocation, &mut Keys::default())
    };
    // New York's midnight is at 05:00 UTC in January, and at 04:00 in July.
    for (midnight_ms, before, after) in [
        (1_768_539_600_000, r#""2026-01-15""#, r#""2026-01-16""#),
        (1_784_174_400_000, r#""2026-07-15""#, r#""2026-07-16""#),
    ] {
        assert_eq!(day_at(midnight_ms - 1), committed(before));
        assert_eq!(day_at(midnight_ms), committed(after));
    }
}

#[test]
fn a_stored_deployment_loads_though_its_top_level_asks_for_too_much() {
    let source = "const label = 1.5.toLocaleString('de-DE');
        export const main = workflow({ run: () => label });
        export const later = workflow({ run: () => 1.5.toLocaleString('de-DE') });";
    let refusal = Sandbox::load(&bundle(source), Limits::default()).err().unwrap().to_string();
    assert!(
        refusal.contains("de-DE is not supported") && refusal.contains("main.ts:1"),
        "{refusal}"
    );

    let mut stored = Sandbox::load(&bundle(source), Limits::default().once_accepted()).unwrap();
    assert_eq!(run(&mut stored, "main"), committed(r#""1.5""#));
    assert!(aborted_saying(&run(&mut stored, "later"), "exception", "not supported"));
}

#[test]
fn a_top_level_that_catches_the_refusal_gets_it_on_every_load() {
    let source = "let label = 'refused'; try { label = 1.5.toLocaleString('de-DE') } catch {}
        export const main = workflow({ run: () => label });";
    let mut stored = Sandbox::load(&bundle(source), Limits::default().once_accepted()).unwrap();
    assert_eq!(run(&mut stored, "main"), committed(r#""refused""#));
}

#[test]
fn each_comparison_obeys_its_own_arguments() {
    assert_as_in_node(
        r#"
        ["de", "sv", "sv", undefined, "sv"].map((locale) => "ä".localeCompare("z", locale))
        ((it) => [true, false, true].map((numeric) => "10".localeCompare("9", "en", (it.numeric = numeric, it))))({})
        ((list) => ["de", "sv"].map((locale) => "ä".localeCompare("z", (list[0] = locale, list))))([])
        "#,
    );
    let half = run_body(r#""a".localeCompare("\ud83d")"#);
    assert!(aborted_saying(&half, "exception", "half of a surrogate pair"), "{half:?}");
}

#[test]
fn a_stored_deployment_loads_though_its_top_level_takes_apart_the_earlier_text() {
    let source = "const year = new Date(0).toLocaleDateString().split(' ')[3].trim();
        export const main = workflow({ run: () => [year, new Date(0).toLocaleDateString()] });";
    let mut stored = Sandbox::load(&bundle(source), Limits::default().once_accepted()).unwrap();
    assert_eq!(run(&mut stored, "main"), committed(r#"["1970","1/1/1970"]"#));
}

#[test]
fn a_load_that_runs_out_of_time_is_not_done_again_with_other_answers() {
    let source = format!("while ('a'.localeCompare('B') < 0); {}", main_with(""));
    let limits = Limits { load_cpu_ms: 200, ..Limits::default().once_accepted() };
    let refusal = Sandbox::load(&bundle(&source), limits).err().unwrap().to_string();
    assert!(refusal.contains("CPU limit"), "{refusal}");
}

#[test]
fn long_texts_with_short_runs_of_marks_and_digits_are_compared() {
    assert_as_in_node(
        r#"
        "e\u0301\u0316 0123456789".repeat(60_000).localeCompare("f", "en", { numeric: true })
        ["base", "accent", "case", "variant"].flatMap((sensitivity) => [..."eéÉEf"].map((it) => (it + "x".repeat(2000)).localeCompare("é" + "x".repeat(2000), "fr-CA", { sensitivity })))
        Array.from({ length: 90 }, (_, n) => ["ch", "cz", "10"].map((it) => `${"a".repeat(180 + n)}${it}${"b".repeat(2000)}`.localeCompare(`á${"a".repeat(179 + n)}${it > "a" ? "d" : 9}${"b".repeat(2000)}`, "cs", { numeric: true }))).join()
        "1".repeat(900_000).localeCompare("2")
        `a${"\u0301".repeat(500)}`.localeCompare("b")
        "#,
    );
}

#[test]
fn ideographs_are_in_nodes_order_and_a_script_or_region_changes_only_what_it_does_there() {
    let ideographs = "[[0x2f00, 1], [0x3400, 31], [0x4e00, 101], [0x57c0, 1], [0xf900, 2], [0x20000, 199]]\
        .flatMap(([first, step]) => Array.from({ length: 200 }, (_, n) => String.fromCodePoint(first + n * step)))";
    let others = "'重庆', '重要', '沈阳', '藏文', ...'虫崇沈弞銺啊锕匙們⺀aäčћђаә가あ', 'a埋', 'A城', 'b埋', '㈱埋', '㈱城', '埋b', '城a', 'côte', 'coté'";
    let locales = "en ja ko zh zh-TW zh-US zh-Hant-CN zh-Hans-HK ja-Latn en-Hans sr-ME sr-Latn-ME \
        bs-Cyrl fr-CA fr-Latn-CA kk-CN az-Cyrl sv-Cyrl";
    let sorts = locales.split(' ').map(|locale| {
        format!(
            "[...{ideographs}, {others}].sort((a, b) => a.localeCompare(b, '{locale}')).join()\n"
        )
    });
    assert_as_in_node(&sorts.collect::<String>());
}

/// The collator's own comparison of either pair takes minutes, and nothing can stop it. Ours may
/// fit in the limit on a fast machine, so it is repeated until the limit is passed.
#[test]
fn comparisons_that_could_take_squared_time_are_stopped_at_the_cpu_limit() {
    for (letter, locale) in [("c", "hu"), ("\u{e40}", "en")] {
        let mut sandbox = load(&main_with(&format!(
            "const text = '{letter}'.repeat({}), one = `e${{text}}`, other = `é${{text}}`;
            for (;;) one.localeCompare(other, '{locale}')",
            999_999 / letter.len()
        )));
        let before = cpu_time();
        let ending = run(&mut sandbox, "main");
        assert!(aborted_saying(&ending, "limit_exceeded", "CPU"), "{ending:?}");
        assert!((cpu_time() - before).as_secs() < 2);
    }
}
