//! Arguments and values, some of them odd.

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};

pub(super) const ODD_NUMBERS: &str = "0 -0 -1 0.5 -0.5 1.5 -2.5 1e3 1E-7 0.1 2147483647 2147483648 \
    -2147483648 4294967296 9007199254740991 9007199254740992 9007199254740993 -9007199254740991 \
    1e21 1e308 5e-324 0.30000000000000004 562949953421312.25 0.49999999999999994 \
    4503599627370497 999999999999999 0.12345678901234567891 1.0 100000";
pub(super) const ODD_TEXTS: &str = concat!(
    r#"""|"é😀"|"a\"b"|"\u0041"|"\ud800"|"not held"|"misused"|"__proto__"|"7"|"07"|"p"|"k"|" Ab "|"#,
    r#""[object Object]"|"toString"|"length"|"a name that is longer than two words of 16 bytes"|"#,
    "\"\u{7f}\u{2028}\"|\"İß\u{a0}\"",
);
const ODD_VALUES: &str = concat!(
    r#"null|true|false|[]|{}|[1,2]|{"p":1,"p":2}|{"1":1,"cents":5,"0":2}|{"__proto__":{"p":9}}|"#,
    r#"{ "cents" : 70000 , "toJSON" : 1 }|["a",["b"]]"#,
);

/// Fills in `#` with a number, `$` with a name and `%` with a list of names. `‹…›` is optional.
pub(super) fn fill(pattern: &str, random: &mut StdRng, odd_percent: u32) -> String {
    let (mut text, mut skips) = (String::new(), false);
    let kinds = [(ODD_NUMBERS, ' '), (ODD_TEXTS, '|'), (ODD_VALUES, '|')];
    for mark in pattern.chars() {
        let is_odd = random.random_ratio(odd_percent, 100);
        match mark {
            '‹' | '›' => skips = mark == '‹' && random.random(),
            _ if skips => {}
            '$' if is_odd && random.random_ratio(1, 20) => {
                text +=
                    &format!("{:?}", "x".repeat(*[500, 510, 5000, 40_000].choose(random).unwrap()));
            }
            '#' | '$' | '%' if is_odd => {
                let is_of_any_kind = mark == '%' || random.random_ratio(1, 4);
                let kind =
                    if is_of_any_kind { random.random_range(0..3) } else { (mark == '$').into() };
                text += kinds[kind].0.split(kinds[kind].1).choose(random).unwrap();
            }
            '#' => {
                let end = *[4, 10, 3000, 100_000].choose(random).unwrap();
                text += &random.random_range(1..end).to_string();
            }
            '$' => text += &format!("\"{}\"", random.random_range(0..4)),
            '%' => {
                let list = vec!["$"; random.random_range(1..5)].join(",");
                text += &format!("[{}]", fill(&list, random, odd_percent));
            }
            _ => text.push(mark),
        }
    }
    text
}
