// A testbed is a `leaseflow testbed` process, so nothing here imitates the engine.
// ../testing.d.ts describes it.
//
// The process keeps Node alive only while it owes an answer, so it need not be closed.

"use strict";

const { spawn } = require("node:child_process");
const { createInterface } = require("node:readline");
const { fileURLToPath } = require("node:url");
const {
  RUN_OPTIONS,
  checkId,
  checkName,
  checkNumber,
  checkOptions,
  resultOf,
} = require("./answers.js");
const { fromJson, toJson } = require("./json.js");

class Testbed {
  now = Date.now();
  /** @type {string[]} */
  logs = [];
  #child;
  #idsMade = 0;
  /** @type {Set<() => void>} */
  #watches = new Set();
  /** @type {{ resolve(body: any): void, reject(error: Error): void }[]} */
  #waiting = [];
  /** @type {Error | undefined} */
  #failure;

  /** @param {string | URL} file */
  constructor(file) {
    const program = process.env.LEASEFLOW_BIN || "leaseflow";
    this.#child = spawn(program, ["testbed", file instanceof URL ? fileURLToPath(file) : file]);
    let complaint = "";
    this.#child.stderr.setEncoding("utf8").on("data", (text) => (complaint += text));
    this.#child.on("close", () => this.#fail(complaint.trim() || "the testbed is closed"));
    this.#child.on("error", (error) => {
      this.#fail(`${error.message}; put leaseflow in the PATH, or its path in LEASEFLOW_BIN`);
    });
    // A write fails only if the process has ended, and "close" says why it did.
    this.#child.stdin.on("error", () => {});
    createInterface(this.#child.stdout).on("line", (line) => this.#hear(JSON.parse(line)));
    this.#holdNodeIfWaiting();
  }

  /** @param {Record<string, unknown>} values */
  async put(values) {
    if (Object.prototype.toString.call(values) !== "[object Object]") {
      throw new TypeError("put takes an object of keys and their values");
    }
    const pairs = Object.entries(values).map(([key, value]) => [key, toJson(value)]);
    resultOf(await this.#change({ put: { values: Object.fromEntries(pairs) } }));
  }

  /** @param {string} workflow @param {unknown} args @param {{ id?: string }} options @param {unknown[]} surplus */
  async run(workflow, args, options = {}, ...surplus) {
    checkOptions(options, RUN_OPTIONS, surplus);
    const { id = `testbed-${++this.#idsMade}` } = options;
    checkName("a workflow's name", workflow);
    checkId(id);
    const run = { workflow, arguments: toJson(args), id, now: Math.floor(this.now) };
    return JSON.parse(resultOf(await this.#change({ run }), id));
  }

  /** @param {string} workflow @param {unknown} args @param {{ signal?: AbortSignal }} options @param {unknown[]} surplus */
  async *watch(workflow, args, options = {}, ...surplus) {
    checkOptions(options, ["signal"], surplus);
    const { signal } = options;
    checkName("a query's name", workflow);
    const call = { workflow, arguments: toJson(args) };
    const first = await this.#ask({ watch: { ...call, now: Math.floor(this.now) } });
    if (first.status) resultOf(first);
    let [seen, wake] = ["", () => {}];
    const look = () => wake();
    this.#watches.add(look);
    signal?.addEventListener("abort", look);
    try {
      while (!signal?.aborted) {
        const woken = new Promise((resolve) => (wake = () => resolve(undefined)));
        const run = { ...call, now: Math.floor(this.now) };
        const result = resultOf(await this.#ask({ run }));
        if (result !== seen) yield JSON.parse((seen = result));
        await woken;
      }
    } finally {
      this.#watches.delete(look);
      signal?.removeEventListener("abort", look);
    }
  }

  /** @param {string} key */
  async get(key) {
    checkName("a key", key);
    const body = await this.#ask({ get: { key, now: Math.floor(this.now) } });
    return body.status ? resultOf(body) : body.value && fromJson(body.value);
  }

  /** @param {string} prefix @param {object} options @param {unknown[]} surplus */
  async *keys(prefix = "", options = {}, ...surplus) {
    for await (const [key] of this.#read(prefix, options, surplus)) yield key;
  }

  /** @param {string} prefix @param {object} options @param {unknown[]} surplus */
  async *entries(prefix = "", options = {}, ...surplus) {
    for await (const [key, value] of this.#read(prefix, options, surplus))
      yield [key, fromJson(value)];
  }

  /** Only a collection refuses to be read. @param {string} prefix @param {object} options @param {unknown[]} surplus */
  async *#read(prefix, options, surplus) {
    checkOptions(options, [], surplus);
    checkName("a prefix", prefix);
    for (const key of (await this.#ask({ list: { prefix } })).keys) {
      const { status, value } = await this.#ask({ get: { key, now: Math.floor(this.now) } });
      if (status || value) yield [key, value ?? "null"];
    }
  }

  /** @param {string} key @param {object} options */
  async range(key, options = {}) {
    checkName("a key", key);
    const body = await this.#ask({
      range: { key, options: toJson(options), now: Math.floor(this.now) },
    });
    return body.status ? resultOf(body) : fromJson(body.value);
  }

  /** @param {number} ms */
  async advance(ms) {
    checkNumber("the time to advance by", ms);
    const from = Math.floor(this.now);
    this.now += ms;
    const { failed } = await this.#change({ advance: { from, to: Math.floor(this.now) } });
    if (!failed?.length) return;
    const [{ id, workflow, code, message }, ...rest] = failed;
    const others = rest.length > 0 ? `, and ${rest.length} more after it` : "";
    const what = `the timer of ${workflow} failed${others}: ${message}`;
    resultOf({ status: "aborted", code, message: what }, id);
  }

  /** @param {string} topic */
  async events(topic) {
    checkName("a topic", topic);
    /** @type {{ events: { id: string, value: string }[] }} */
    const { events } = await this.#ask({ events: { topic } });
    return events.map(({ id, value }) => ({ id, value: fromJson(value) }));
  }

  close() {
    this.#child.stdin.end();
  }

  /** @param {object} question */
  #change(question) {
    return this.#ask(question).finally(() => this.#watches.forEach((look) => look()));
  }

  /** @param {object} question @returns {Promise<any>} */
  #ask(question) {
    return new Promise((resolve, reject) => {
      if (this.#failure) return reject(this.#failure);
      this.#waiting.push({ resolve, reject });
      this.#holdNodeIfWaiting();
      this.#child.stdin.write(`${JSON.stringify(question)}\n`);
    });
  }

  /** @param {any} line */
  #hear(line) {
    if ("log" in line) return void this.logs.push(line.log);
    const { status, result } = line.original ?? {};
    if (result) line.original = { status, result: JSON.parse(result) };
    this.#waiting.shift()?.resolve(line);
    this.#holdNodeIfWaiting();
  }

  /** @param {string} message */
  #fail(message) {
    this.#failure ??= new Error(message);
    for (const { reject } of this.#waiting.splice(0)) reject(this.#failure);
    this.#watches.forEach((look) => look());
  }

  #holdNodeIfWaiting() {
    const { stdin, stdout, stderr } = this.#child;
    for (const handle of /** @type {any[]} */ ([this.#child, stdin, stdout, stderr])) {
      if (this.#waiting.length > 0) handle.ref();
      else handle.unref();
    }
  }
}

module.exports = { Testbed };
