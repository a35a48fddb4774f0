// `URL` and `URLSearchParams`. The host parses and changes a URL, and these hold what it gives.

const PARTS =
  "href protocol username password host hostname port pathname search hash origin".split(" ");

const decodeFormText = (text) =>
  text
    .replaceAll("+", " ")
    .replace(/%[%\da-f]+/gi, (run) =>
      decodeUtf8(Uint8Array.from(unescape(run), (it) => it.charCodeAt(0))),
    );

const encodeFormText = (text) =>
  encodeURIComponent(text).replace(/%20|[!'()~]/g, (it) => (it === "%20" ? "+" : escape(it)));

function parseQuery(query) {
  const fields = query.replace(/^\?/, "").split("&").filter(Boolean);
  return fields.map((field) => {
    const equals = field.includes("=") ? field.indexOf("=") : field.length;
    return [decodeFormText(field.slice(0, equals)), decodeFormText(field.slice(equals + 1))];
  });
}

// A URL does some work when it is first read. In a run, that would be a change to the module.
let loadedUrls = host.hasHolders() ? [] : undefined;

function settleUrls() {
  const urls = loadedUrls?.map((it) => it.deref()) ?? [];
  loadedUrls = undefined;
  for (const url of urls) ignoringErrors(() => url && [url.href, url.searchParams]);
}

// Gives `params` the pairs of a URL's `search`, and has it call `onChange` from then on.
let followUrl;

class URLSearchParams {
  #pairs;
  #onChange;

  static {
    followUrl = (params, search, onChange) => {
      params.#pairs = parseQuery(search);
      params.#onChange = onChange;
    };
  }

  constructor(init = "") {
    if (Object(init) !== init) {
      this.#pairs = parseQuery(wellFormed(init ?? ""));
      return;
    }
    this.#pairs = Array.from(init[Symbol.iterator] ? init : Object.entries(init), (given) => {
      const pair = Object(given) === given ? [...given] : [];
      if (pair.length !== 2)
        throw new TypeError("Each query pair must be an iterable [name, value] tuple");
      return pair.map(wellFormed);
    });
  }

  static #matcher(name, value) {
    const wanted = [wellFormed(name), value === undefined ? value : wellFormed(value)];
    return (pair) => pair[0] === wanted[0] && pair[1] === (wanted[1] ?? pair[1]);
  }

  get size() {
    return this.#pairs.length;
  }

  append(name, value) {
    this.#pairs.push([wellFormed(name), wellFormed(value)]);
    this.#onChange?.();
  }

  delete(name, value) {
    const matches = URLSearchParams.#matcher(name, value);
    this.#pairs = this.#pairs.filter((pair) => !matches(pair));
    this.#onChange?.();
  }

  get(name) {
    return this.#pairs.find(URLSearchParams.#matcher(name))?.[1] ?? null;
  }

  getAll(name) {
    return this.#pairs.filter(URLSearchParams.#matcher(name)).map((pair) => pair[1]);
  }

  has(name, value) {
    return this.#pairs.some(URLSearchParams.#matcher(name, value));
  }

  set(name, value) {
    const [matches, pair] = [URLSearchParams.#matcher(name), [wellFormed(name), wellFormed(value)]];
    const first = this.#pairs.findIndex(matches);
    this.#pairs = this.#pairs.filter((other) => !matches(other));
    this.#pairs.splice(first < 0 ? this.#pairs.length : first, 0, pair);
    this.#onChange?.();
  }

  sort() {
    this.#pairs.sort(([one], [other]) => (one > other) - (one < other));
    this.#onChange?.();
  }

  *entries() {
    for (let index = 0; index < this.#pairs.length; index++) yield [...this.#pairs[index]];
  }

  *keys() {
    for (const [name] of this.entries()) yield name;
  }

  *values() {
    for (const [, value] of this.entries()) yield value;
  }

  [Symbol.iterator]() {
    return this.entries();
  }

  forEach(visit, receiver) {
    for (const [name, value] of this.entries()) visit.call(receiver, value, name, this);
  }

  toString() {
    return this.#pairs.map((pair) => pair.map(encodeFormText).join("=")).join("&");
  }
}

const parseUrl = (input, base) =>
  host.parseUrl(wellFormed(input), base === undefined ? base : wellFormed(base));

class URL {
  #parts;
  #params;
  // The query is written out only when it is next needed, or adding many pairs would be quadratic.
  #isBehindParams = false;

  constructor(input, base) {
    this.#replace(input, base);
  }

  static canParse(input, base) {
    return parseUrl(input, base) !== undefined;
  }

  static parse(input, base) {
    return URL.canParse(input, base) ? new URL(input, base) : null;
  }

  static {
    PARTS.forEach((part, index) => {
      function get() {
        return this.#current()[index];
      }
      function set(value) {
        if (part === "href") this.#replace(value);
        else this.#change(this.#current()[0], part, wellFormed(value));
        if (this.#params && (part === "href" || part === "search")) this.#lead();
      }
      const accessors = part === "origin" ? { get } : { get, set };
      Object.defineProperty(this.prototype, part, { ...accessors, configurable: true });
    });
  }

  #replace(input, base) {
    const lines = parseUrl(input, base);
    if (!lines) throw Object.assign(new TypeError("Invalid URL"), { code: "ERR_INVALID_URL" });
    this.#parts = lines.split("\n");
    this.#isBehindParams = false;
    loadedUrls?.push(new WeakRef(this));
  }

  #change(href, part, value) {
    this.#parts = host.changeUrl(href, `${part} ${value}`)?.split("\n") ?? this.#parts;
  }

  #current() {
    if (this.#isBehindParams) this.#change(this.#parts[0], "search", `${this.#params}`);
    this.#isBehindParams = false;
    return this.#parts;
  }

  #lead() {
    followUrl(this.#params, this.search, () => (this.#isBehindParams = true));
  }

  get searchParams() {
    if (!this.#params) {
      this.#params = new URLSearchParams();
      this.#lead();
    }
    return this.#params;
  }

  toString() {
    return this.href;
  }

  toJSON() {
    return this.href;
  }
}

defineInterface(URLSearchParams);
defineInterface(URL);
