// @ts-nocheck: many of these misuse what they call.
// Each case gives a list, which must be the same in a workflow as in Node.

import { z } from "zod";

function attempt(work) {
  try {
    return work() ?? null;
  } catch (error) {
    return `throws ${error.name}`;
  }
}

const each = (inputs, work) => () => inputs.map((input) => [input, attempt(() => work(input))]);

/** Lists of up to `length` of `items`, the same every time. */
function mixtures(items, count, length) {
  let state = 1;
  const below = (bound) => (state = (state * 48271) % 2147483647) % bound;
  const mixture = () => Array.from({ length: below(length + 1) }, () => items[below(items.length)]);
  return Array.from({ length: count }, mixture);
}

const PARTS = "href origin protocol username password host hostname port pathname search hash";
const partsOf = (url) => PARTS.split(" ").map((part) => url[part]);

const URLS = [
  ...["https://a:b@Example.COM:443/x/../y z?q=é#f", "http://localhost:3000", "ftp://x.y:21"],
  ...["https://münchen.de/ü", "mailto:a@b.co", "http://[::ffff:1.2.3.4]/", "http://0x7f.1"],
  ...["data:text/plain,a b", " http://a\n.com\\b ", "app://pay/1?x", "file:///a/b", "http:a.com"],
  ...["blob:https://a.com/1", "https://a.com/%zz?'#`", "wss://a.com:0", "urn:isbn:1"],
  ...["", "a.com", "//a.com", "http://", "http://a b", "http://a:99999", "http://1.2.3.4.5"],
  ...["http://[1::2::3]", "http://a%00b", "http://xn--a.com", "https://a.com:x"],
];
const VALUES = ["", "a", "é /?#", "b.com:81", "8080x", "443", "http", "app:", "?a=1", "/../c"];
const QUERIES = mixtures([..."a=&+%?é~'*", "%41", "%C3", "%A9", "%2", "%2B", "😀"], 200, 8);
const BYTES = mixtures(
  [0, 65, 0x80, 0x9f, 0xa0, 0xbb, 0xbf, 0xc0, 0xc3, 0xe0, 0xed, 0xef, 0xf0, 0xf4, 0xff],
  300,
  7,
).concat([[0xef, 0xbb, 0xbf, 0xef, 0xbb, 0xbf], [0xf0, 0x9f, 0x98, 0x80], []]);

function describe(value, seen = new Map()) {
  if (Object(value) !== value) return Object.is(value, -0) ? "-0" : `${typeof value} ${value}`;
  if (seen.has(value)) return `object ${seen.get(value)}`;
  seen.set(value, seen.size);
  const inside = [
    ...Object.entries(value),
    ...(value instanceof Map || value instanceof Set ? value.entries() : []),
    ...["length", "byteOffset", "buffer", "message", "cause", "source", "flags", "lastIndex"]
      .filter((name) => name in value)
      .map((name) => [name, value[name]]),
    ...(Object(value.valueOf()) === value ? [] : [["value", value.valueOf()]]),
  ];
  return [value.constructor.name, ...inside.map((pair) => pair.map((it) => describe(it, seen)))];
}

function originals() {
  const [shared, cycle, buffer] = [{}, [], new Uint8Array([1, 2, 3, 4]).buffer];
  cycle.push(new Map([[cycle, new Set([cycle])]]));
  class Wallet {
    cents = 1;
  }
  return [
    ...[undefined, -0, NaN, 10n ** 30n, [shared, shared], cycle, new Wallet(), new Date(5)],
    ...[Object.assign([1, , 3, ,], { extra: 1 }), JSON.parse('{"__proto__": 1, "toString": 2}')],
    ...[Object.assign(/a/gu, { lastIndex: 1 }), Object(1n), Object("ab"), Object.create(null)],
    ...[
      [new Uint16Array(buffer, 2), new DataView(buffer, 1, 2)],
      new RangeError("a", { cause: 1 }),
    ],
    Object.assign(new (class Own extends Error {})("b"), { code: 1 }),
    Object.defineProperties({ [Symbol()]: 1 }, { a: { get: () => 1, enumerable: true }, b: {} }),
    ...[{ f() {} }, Symbol(), new WeakMap(), Promise.resolve(), [].values()],
  ];
}

export const cases = {
  "URLs are parsed": each(URLS, (input) => partsOf(new URL(input))),
  "URLs are checked": each(URLS, (input) => [
    URL.canParse(input),
    z.url().safeParse(input).success,
  ]),
  "URLs are joined": each([...URLS, ...VALUES], (it) => new URL(it, "https://a.com/b/c?d#e").href),
  "URLs are changed": each(
    PARTS.split(" ")
      .flatMap((part) => VALUES.map((value) => [part, value]))
      // Node 20 clears the port for these, where the standard keeps it.
      .filter(([part, value]) => !(part === "port" && /^\D/.test(value))),
    ([part, value]) => Object.assign(new URL("https://u:p@a.com:1/b?c#d"), { [part]: value }).href,
  ),
  "a URL and its parameters follow each other"() {
    const url = new URL("https://a.com/?b=1&a=%7e&b=2#c");
    const params = url.searchParams;
    return [
      () => params.append("é &", "\ud800"),
      () => params.sort(),
      () => params.delete("b", "2"),
      () => params.set("a", undefined),
      () => params.set("new", 1),
      () => (url.search = "??x=1"),
      () => (params.append("y", 2), (url.pathname = "z")),
      () => (params.append("y", 3), (url.href = "http://b.com?k")),
      () => params.delete("k"),
    ].map((change) => (change(), [JSON.stringify(url), [...params], params.size]));
  },
  "queries are parsed": each(QUERIES, (pieces) => {
    // Node's own parser departs from the standard if other text is beside malformed escapes.
    const params = new URL(`http://a?${pieces.join("")}`).searchParams;
    return [
      `${params}`,
      [...params.keys()],
      params.get("a"),
      params.getAll(""),
      params.has("a", ""),
    ];
  }),
  "queries are built": each(
    [{ a: 1, b: [2, 3] }, [["a", null]], [["a"]], ["ab"], "?a=1", "é=+", 5],
    (init) => `${new URLSearchParams(new URLSearchParams(init))}`,
  ),
  "text is encoded": () =>
    ["", "aé€😀", "\ud800a\udc00", "\0", undefined].map((text) => [
      [...new TextEncoder().encode(text)],
      [0, 2, 3, 9, 10].map((room) => {
        const target = new Uint8Array(room);
        return [new TextEncoder().encodeInto(text ?? "", target), [...target]];
      }),
    ]),
  "bytes are decoded": each(BYTES, (list) => {
    const [bytes, stream] = [new Uint8Array(list), new TextDecoder()];
    return [
      new TextDecoder("UTF8", { ignoreBOM: true }).decode(bytes.buffer),
      attempt(() => new TextDecoder("utf-8", { fatal: true }).decode(bytes)),
      list.map((_, at) => stream.decode(bytes.subarray(at, at + 1), { stream: true })).join("") +
        stream.decode(),
    ];
  }),
  "long text comes back whole": each(["", "a", "aa", "aaa"], (start) => {
    const text = start + "😀é€".repeat(30_000);
    return (
      new TextDecoder("utf-8", { fatal: true }).decode(new TextEncoder().encode(text)) === text
    );
  }),
  base64: each(["", "YQ", "YQ==", " Y Q", "Y", "-_", "é", "€"], (text) =>
    [atob, btoa].map((convert) => attempt(() => convert(text))),
  ),
  "values are cloned": () =>
    originals().map((original) =>
      attempt(() => {
        const copy = structuredClone(original);
        return [describe(copy), copy === original];
      }),
    ),
  "only integers are filled at random": () =>
    [new BigInt64Array(1), new Uint8Array(0), new Uint8Array(65537), new Float32Array(1), []].map(
      (array) => attempt(() => crypto.getRandomValues(array) === array),
    ),
};
