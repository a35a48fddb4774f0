//! Every operation, on every pair of odd operands.

use super::inputs::{ODD_NUMBERS, ODD_TEXTS};
use super::pair::Pair;
use crate::support::{invocation, main_with};

#[track_caller]
fn compare_operations(operations: &str, body: &str, firsts: &[String], seconds: &[String]) {
    for operation in operations.split_whitespace() {
        let mut pair = Pair::of(&main_with(&body.replace("OPERATION", operation)));
        for (x, y) in firsts.iter().flat_map(|x| seconds.iter().map(move |y| (x, y))) {
            let compared = pair.compare(invocation("main", &format!("[{x},{y}]")));
            compared.unwrap_or_else(|difference| panic!("{operation} differs {difference}"));
        }
        let stats = pair.stats("main").unwrap_or_else(|error| panic!("{operation}: {error}"));
        assert!(stats.share() > 0.1, "{operation} is hardly traced: {stats:?}");
    }
}

/// Each is a fraction, so that NaN and the infinities are among them.
fn numbers() -> Vec<String> {
    let finite = "1 2 3 2.5 -7".split(' ').chain(ODD_NUMBERS.split(' '));
    finite.map(|it| format!("{it},1")).chain(["0,0", "1,0", "-1,0"].map(String::from)).collect()
}

fn texts() -> Vec<String> {
    ODD_TEXTS.split('|').chain([r#""a""#, r#""😀""#, r#""  ""#]).map(String::from).collect()
}

#[test]
fn every_operation_on_numbers_is_the_same_traced() {
    let operations = "x+y x-y x*y x/y x%y -x ++x x-- +(x<y) +(x<=y) +(x>y) +(x>=y) +(x===y) +!x
        Math.min(x,y) Math.max(x,y) Math.abs(x) Math.floor(x) Math.ceil(x) Math.trunc(x)
        Math.round(x) +Number.isFinite(x) +Number.isInteger(x) +Number.isSafeInteger(x)
        +Number.isNaN(x) `${x}`.length [1,2][x]??7 +[x].includes(y) [x].indexOf(y)
        [...new(Set)([x,y])][0] new(Set)([x,y]).size tx.put('k',x)??0 tx.add('c',x)??0
        tx.put('k',y,{ttlMs:x})??0 tx.put('k',y,{expiresAtMs:x+1e12})??tx.expiresAt('k')";
    let body = "let x = a[0] / a[1], y = a[2] / a[3], z = OPERATION;
        if (z !== z) return 'NaN';
        if (z === 0) return 1 / z > 0;
        return Math.abs(z) === Infinity ? [z > 0] : Math.abs(z) > 1e15 ? { z: z / 2048 } : z";
    compare_operations(operations, body, &numbers(), &numbers());
}

#[test]
fn every_operation_on_strings_is_the_same_traced() {
    let operations = r"x+y x===y !x x.length x.startsWith(y) x.endsWith(y) x.includes(y) x.trim()
        x.toLowerCase() x.toUpperCase() (x+'\n').trim() /^\w*$/.test(x) /\s|b$/i.test(x+y)
        ({k:1,[x]:y}) JSON.stringify([x]) abort(x,y) tx.put(x,y) tx.emit(x,y)";
    let operations = operations.replace(r"(x+'\n').trim()", r"x?x.trim():(y+'\n').trim()");
    compare_operations(&operations, "const [x, y] = a; return OPERATION", &texts(), &texts());
    let body = "const x = a[0], y = a[1] / a[2]; return OPERATION";
    let operations = "x.slice(y) x.slice(1,y) x.slice(y,-1) x.padStart(y%2000,'0')";
    compare_operations(operations, body, &texts(), &numbers());
}
