// One worker's address, and one attempt at it.
//
// An operation goes by the batched protocol if it can, and otherwise by plain HTTP.
// That is chosen before any of it is sent, so an attempt is never more than one copy.

"use strict";

const http = require("node:http");
const https = require("node:https");
const { isIP } = require("node:net");
const { AddressError, silence } = require("./answers.js");
const { Connection } = require("./connection.js");
const { UPGRADE, fitsFrame } = require("./frames.js");
const { Sighting, differ } = require("./home.js");
const { fromJson } = require("./json.js");
const { anchored, checkUnlessRevoked, readPem } = require("./revoked.js");

/** Shorter than a worker keeps an idle connection, so that it never closes one under us. */
const IDLE_TIMEOUT_MS = 60_000;
const GREETING_TIMEOUT_MS = 2000;
const GREETING_TIMEOUT_MAX_MS = 16_000;
const UPGRADE_PAUSE_MS = 1000;
/** Longer than a worker waits for an issuer. */
const EXCHANGE_TIMEOUT_MS = 8000;
/** A worker is asked to give up at this share of our patience, so that we hear why. */
const WORKER_SHARE = 0.9;
/** How a worker's message ends if what is read is absent. Many other APIs have the same code. */
const ABSENT_ENDINGS = new Map([
  ["value", " has no value"],
  ["outcome", " has no outcome yet"],
]);
/** More than any answer needs, but for a history's page. */
const BODY_BYTES_MAX = 8 << 20;
/** One line may have all that a transaction has deleted. */
const HISTORY_BYTES_MAX = 256 << 20;
/** It is sent twice, and a worker answers a head of over 64 KiB with a bare 4xx. */
const PATH_BYTES_MAX = 30_000;
/** A name in which no proxy finds anything to tidy. */
const PLAIN_NAME = /^[a-z0-9_-]+([.:][a-z0-9_-]+)*$/;
/** A path up to this long is in `Accept` too, for a proxy that drops unknown headers. */
const REPEATED_PATH_BYTES_MAX = 4096;
const NOT_A_WORKER = "it is not a Leaseflow worker";
const STRIPPED =
  "a proxy there removes both Leaseflow-Target and Accept, so a changed name would go unnoticed; have it pass one";

/**
 * What it `reads`, if anything, is "value", "keys", "events", "changes", "lines", "digest", "token" or "outcome".
 * @typedef {{ method: string, path: string, headers?: Record<string, string>, body?: string, signal?: AbortSignal, reads?: string, cluster?: string }} Request
 */

/** @typedef {import("./frames.js").Operation} Operation */
/** @typedef {import("./frames.js").Reply} Reply */

class Worker {
  /** Whether it may be sent calls. Otherwise it is greeted first. */
  hasAnswered = false;
  sighting = new Sighting();
  /** When it last failed a request. Routes from before then are void. */
  failedAt = -Infinity;
  /** The workers behind one URL share it. */
  #byUrl = { hasAnswered: false };
  #url;
  #options;
  #transport;
  #agent;
  #headers;
  #tokenFile;
  /** The one from the token file that opened the connection. @type {string | undefined} */
  #connectionToken;
  /** @type {string | undefined} */
  #connectionCluster;
  /** @type {Promise<Reply | undefined> | undefined} */
  #greeting;
  /** It doubles after each silence, since the way there may be slow. */
  #greetingMs = GREETING_TIMEOUT_MS;
  /** @type {Connection | undefined} */
  #connection;
  /** @type {Promise<void> | undefined} */
  #upgrading;
  /** Set while the last upgrade has failed: when to try another. */
  #retryAt;

  /**
   * @param {string} url
   * @param {{ token?: string, tokenFile?: import("./token-file.js").TokenFile, caFile?: string, authorities?: { pem: string }, batching: boolean }} options
   * @param {string} [address] one that the URL's name has
   */
  constructor(url, { token, tokenFile, caFile, authorities, batching }, address) {
    if (!/^https?:\/\//.test(url) || !URL.canParse(url)) {
      const message = `"${url}" is not a worker's URL, such as http://127.0.0.1:7400`;
      throw new AddressError("bad_address", message);
    }
    this.#url = new URL(url);
    this.url = this.#url.href.replace(/\/$/, "");
    this.name = this.#url.hostname.replace(/^\[|\]$/g, "");
    this.address = isIP(this.name) ? this.name : address;
    /** What a message calls it. */
    this.place = address ? `${this.url} (${address})` : this.url;
    const byAddress = new URL(url);
    if (address) byAddress.hostname = isIP(address) === 6 ? `[${address}]` : address;
    this.addressUrl = byAddress.href.replace(/\/$/, "");
    this.#retryAt = batching ? undefined : Infinity;
    this.#transport = this.#url.protocol === "https:" ? https : http;
    caFile &&= anchored(caFile);
    // The workers behind one URL share the last reading, since the file may have gone.
    if (caFile) authorities ??= { pem: readPem(caFile) };
    this.#options = { token, tokenFile, caFile, authorities, batching };
    this.#agent = new this.#transport.Agent({
      keepAlive: true,
      timeout: IDLE_TIMEOUT_MS,
      // A session that is resumed shows no certificate.
      maxCachedSessions: 0,
      ...(address && { lookup: finding(address) }),
      ...(caFile && {
        ca: authorities?.pem,
        // As at a node, an authority in the file need not be a root.
        allowPartialTrustChain: true,
        checkServerIdentity: checkUnlessRevoked(caFile),
      }),
    });
    // Only a secured worker takes a token, so one sent in the clear could only be stolen.
    this.#headers = token && this.#transport === https ? { authorization: `Bearer ${token}` } : {};
    this.#tokenFile = this.#transport === https ? tokenFile : undefined;
    // Node's own complaint would come with each attempt, and look like a lost answer.
    if (token) http.validateHeaderValue("authorization", token);
  }

  /** @param {string} address */
  at(address) {
    const worker = new Worker(this.url, this.#options, address);
    worker.#byUrl = this.#byUrl;
    return worker;
  }

  get hasUrlAnswered() {
    return this.#byUrl.hasAnswered;
  }

  #noteAnswer() {
    this.hasAnswered = this.#byUrl.hasAnswered = true;
  }

  /**
   * Notes what an answer says of its cluster. Gives whether the request arrived with its target.
   * @param {import("node:http").IncomingMessage} response
   */
  #hear({ headers, statusCode }) {
    if (headers["leaseflow-target"] === "missing") {
      this.hasAnswered = false;
      return false;
    }
    // Node joins the values of a header that a proxy has repeated.
    const [cluster] = `${headers["leaseflow-cluster"] ?? ""}`.split(",");
    if (cluster) this.sighting.hear(cluster, "leaseflow-closed" in headers);
    if (cluster && statusCode !== 101) this.sighting.isChecking = true;
    return true;
  }

  /**
   * Gives the worker's reply, or one that stands for there being none. Only `cluster` will take it.
   * @param {Request | Operation} request @param {string | undefined} cluster
   * @param {number} patienceMs @param {number} deadline @returns {Promise<Reply>}
   */
  attempt(request, cluster, patienceMs, deadline) {
    const file = this.#tokenFile;
    if (file) return this.#attemptWith(file, request, cluster, patienceMs, deadline);
    return this.#send(request, cluster, patienceMs, deadline);
  }

  /**
   * A call whose token is refused, and has been replaced by then, counts as one to try again.
   * @param {import("./token-file.js").TokenFile} file @param {Request | Operation} request
   * @param {string | undefined} cluster
   * @param {number} patienceMs @param {number} deadline @returns {Promise<Reply>}
   */
  async #attemptWith(file, request, cluster, patienceMs, deadline) {
    const late = { code: "timeout", message: "the JWT was not exchanged in time" };
    /** Gives the failure, if there is one. @param {Promise<void> | undefined} exchanging */
    const wait = async (exchanging) => {
      const ended = exchanging?.then(() => true);
      const timeoutMs = Math.min(patienceMs, msUntil(deadline));
      return !ended || (await within(timeoutMs, ended)) ? file.failure : late;
    };
    const exchanging = file.renew(this.#exchangeJwt, false);
    const failure = file.token ? undefined : await wait(exchanging);
    const { token } = file;
    if (!token) return { body: { status: "refused", ...failure } };
    const reply = await this.#send(request, cluster, patienceMs, deadline);
    if (reply.body.code !== "unauthenticated" || reply.body.status === "aborted") return reply;
    const why = file.token === token ? await wait(file.renew(this.#exchangeJwt, true)) : undefined;
    return { body: { ...reply.body, ...(file.token === token ? why : { code: "unavailable" }) } };
  }

  #exchangeJwt = (/** @type {string} */ jwt) => {
    const [path, body] = ["/v1/tokens/exchange", JSON.stringify({ jwt })];
    const request = { method: "POST", path, body, reads: "token" };
    return this.#exchange(request, EXCHANGE_TIMEOUT_MS, { isShared: true });
  };

  /**
   * @param {Request | Operation} request @param {string | undefined} cluster
   * @param {number} patienceMs @param {number} deadline
   */
  #send(request, cluster, patienceMs, deadline) {
    const timeoutMs = Math.min(patienceMs, msUntil(deadline));
    if ("path" in request) return this.#exchange({ ...request, cluster }, timeoutMs, { deadline });
    if (!fitsFrame(request)) return this.#exchange({ ...toHttp(request), cluster }, timeoutMs);
    if (this.isConnected() || !this.#upgrading || this.#retryAt !== undefined) {
      return this.#perform(request, cluster, timeoutMs);
    }
    // A proxy may leave an upgrade hanging, so half of the time is kept for plain HTTP.
    const end = performance.now() + timeoutMs;
    return within(timeoutMs / 2, this.#upgrading).then(() =>
      this.#perform(request, cluster, msUntil(end)),
    );
  }

  /**
   * Whether a call in doubt must wait for a batched connection, which this starts to make. An older
   * worker would take it in plain HTTP, whichever cluster the address leads to by now.
   * @param {Request | Operation} request
   */
  holdsBack(request) {
    const { cluster, isChecking } = this.sighting;
    if (!cluster || isChecking || "path" in request || !fitsFrame(request)) return false;
    if (this.isConnected()) return false;
    this.greet();
    return true;
  }

  /** Whether a batched connection is open. If not, this starts to make one. */
  isConnected() {
    if (this.#openConnection()) return true;
    if (!this.#upgrading && performance.now() >= (this.#retryAt ?? 0)) {
      const token = this.#tokenFile?.token;
      this.#upgrading = this.#upgrade().then(({ connection, cluster }) => {
        this.#connectionCluster = cluster;
        [this.#connection, this.#connectionToken, this.#upgrading] = [connection, token, undefined];
        this.#retryAt = connection ? undefined : performance.now() + UPGRADE_PAUSE_MS;
        if (connection) this.#noteAnswer();
      });
    }
    return false;
  }

  /** A connection keeps the token that opened it, so a new token needs a new one. */
  #openConnection() {
    if (!this.#connection?.isOpen) return undefined;
    if (this.#connectionToken === this.#tokenFile?.token) return this.#connection;
    this.#connection.close("its token was replaced");
  }

  /** @param {Operation} operation @param {string | undefined} cluster @param {number} timeoutMs */
  #perform(operation, cluster, timeoutMs) {
    const connection = this.#openConnection();
    if (!connection || differ(cluster, this.#connectionCluster)) {
      return this.#exchange({ ...toHttp(operation), cluster }, timeoutMs);
    }
    return connection.call(operation, timeoutMs, Math.ceil(timeoutMs * WORKER_SHARE));
  }

  /**
   * A worker is known by how it refuses a call that does not exist. Gives any failure.
   * Calls that start together share one greeting.
   */
  greet() {
    const greeting = { method: "GET", path: "/v1/" };
    this.#greeting ??= this.#exchange(greeting, this.#greetingMs, { isShared: true }).then(
      (reply) => {
        this.#greeting = undefined;
        if (reply.body.code === "timeout")
          this.#greetingMs = Math.min(2 * this.#greetingMs, GREETING_TIMEOUT_MAX_MS);
        if (reply.isSilence || reply.body.status !== "refused") {
          this.hasAnswered = false;
          this.sighting.miss();
          return reply.isSilence ? reply : silence("refused", this.place, NOT_A_WORKER);
        }
        this.sighting.renew();
        this.#noteAnswer();
      },
    );
    return this.#greeting;
  }

  /** @returns {Promise<{ connection?: Connection, cluster?: string }>} */
  #upgrade() {
    return new Promise((resolve) => {
      const headers = { connection: "upgrade", upgrade: UPGRADE };
      const request = this.#open({ method: "GET", path: "/v1/batch", headers }, true);
      const timer = setTimeout(() => request.destroy(), GREETING_TIMEOUT_MS).unref();
      request.on("upgrade", (response, socket, head) => {
        const isSwitched = response.headers.upgrade === UPGRADE && head.length === 0;
        if (!isSwitched || !this.#hear(response)) return void socket.destroy();
        const connection = new Connection(socket, this.place, IDLE_TIMEOUT_MS);
        resolve({ connection, cluster: this.sighting.cluster });
      });
      request.on("response", (response) => response.resume());
      request.on("error", () => {});
      request.on("close", () => (clearTimeout(timer), resolve({})));
      request.end();
    });
  }

  /**
   * One request in plain HTTP. Until any `deadline`, each piece of the answer renews the timeout,
   * since events that were given up on stay leased.
   * @param {Request} request @param {number} timeoutMs
   * @param {{ deadline?: number, isShared?: boolean }} options @returns {Promise<Reply>}
   */
  async #exchange(request, timeoutMs, { deadline, isShared = false } = {}) {
    if (request.path.length > PATH_BYTES_MAX) {
      const message = "a key or a name is far over its limit";
      return { body: { status: "refused", code: "too_large", message } };
    }
    if (differ(request.cluster, this.sighting.cluster)) {
      // That may have changed.
      this.greet();
      const reason = `it is of cluster ${this.sighting.cluster}, and this call is for ${request.cluster}`;
      return silence("refused", this.place, reason);
    }
    const late = new AbortController();
    const { signal } = late;
    const allow = (/** @type {number} */ ms) =>
      setTimeout(() => late.abort(), Math.ceil(ms)).unref();
    let timer = allow(timeoutMs);
    const renew = () => {
      if (deadline === undefined) return;
      clearTimeout(timer);
      timer = allow(Math.min(timeoutMs, msUntil(deadline)));
    };
    const told = { "leaseflow-timeout-ms": String(Math.ceil(timeoutMs * WORKER_SHARE)) };
    let hangUp = () => {};
    try {
      request.signal?.throwIfAborted();
      const sending = this.#open(
        { ...request, headers: { ...request.headers, ...told } },
        isShared,
        signal,
      );
      hangUp = () => void sending.destroy();
      request.signal?.addEventListener("abort", hangUp);
      const response = await new Promise((resolve, reject) => {
        // With no listener, Node drops the socket and reports neither an answer nor an error.
        sending.on("upgrade", (_, socket) => {
          socket.destroy();
          reject(new Error(`${NOT_A_WORKER} (it answered 101)`));
        });
        sending.on("response", resolve).on("error", reject).end(request.body);
      });
      if (!this.#hear(response)) {
        response.destroy();
        throw new Error(STRIPPED);
      }
      return { body: await read(response, request.reads, renew) };
    } catch (error) {
      const { code, message } = /** @type {NodeJS.ErrnoException} */ (error);
      if (/CERT|VERIFY/.test(`${code}`)) this.#readAuthoritiesAgain();
      const reason = signal.aborted ? undefined : message.trim() || `${code}`;
      return silence(code === "ECONNREFUSED" ? "refused" : "unknown", this.place, reason);
    } finally {
      clearTimeout(timer);
      request.signal?.removeEventListener("abort", hangUp);
    }
  }

  /** The cluster's may have been replaced since this client was made. */
  #readAuthoritiesAgain() {
    const { caFile, authorities } = this.#options;
    if (!caFile || !authorities || !(this.#agent instanceof https.Agent)) return;
    try {
      this.#agent.options.ca = authorities.pem = readPem(caFile);
    } catch {
      // It is being replaced just now, and the next attempt reads it.
    }
  }

  /** @param {Request} request @param {boolean} isShared @param {AbortSignal} [signal] */
  #open({ method, path, headers, cluster }, isShared, signal) {
    const repeated = path.length <= REPEATED_PATH_BYTES_MAX ? `; target="${path}"` : "";
    const accept =
      (headers?.accept ?? "*/*") + repeated + (cluster ? `; cluster="${cluster}"` : "");
    const token = this.#tokenFile?.token;
    const credentials = token ? { authorization: `Bearer ${token}` } : this.#headers;
    const request = this.#transport.request(this.#url, {
      method,
      path: this.#url.pathname.replace(/\/$/, "") + path,
      headers: {
        ...credentials,
        ...headers,
        accept,
        "leaseflow-target": path,
        ...(cluster && { "leaseflow-cluster": cluster }),
      },
      agent: this.#agent,
      signal,
    });
    // What calls share keeps Node alive only while one of them waits for it.
    return isShared ? request.on("socket", (socket) => socket.unref()) : request;
  }
}

/** @param {string} address @returns {import("node:net").LookupFunction} */
function finding(address) {
  const family = isIP(address);
  return (_, { all }, found) =>
    process.nextTick(found, null, all ? [{ address, family }] : address, family);
}

/** @param {number} deadline */
function msUntil(deadline) {
  return Math.max(0, deadline - performance.now()) || 0;
}

/**
 * Gives what `work` does, or `undefined` if that takes longer than this.
 * @template T @param {number} timeoutMs @param {Promise<T>} work @returns {Promise<T | undefined>}
 */
function within(timeoutMs, work) {
  return new Promise((resolve, reject) => {
    const timer = setTimeout(resolve, timeoutMs, undefined);
    work.then(resolve, reject).finally(() => clearTimeout(timer));
  });
}

/**
 * The path and query of a call about `name`. Proxies rewrite paths, and leave queries alone.
 * @param {string} collection @param {string} name
 */
function target(collection, name, verb = "") {
  if (PLAIN_NAME.test(name)) return `/v1/${collection}/${name}${verb}`;
  return `/v1/by-name/${collection}${verb}?name=${encodeURIComponent(name)}`;
}

/** @param {Operation} operation @returns {Request} */
function toHttp({ verb, subject, args, id, firstSentMs, traceparent, seen, signal }) {
  /** @type {Record<string, string>} */
  const headers = {};
  if (firstSentMs !== undefined) headers["leaseflow-first-sent"] = String(Math.floor(firstSentMs));
  if (traceparent) headers.traceparent = traceparent;
  if (verb === "get") return { method: "GET", path: target("keys", subject), reads: "value" };
  if (verb === "outcome") {
    return { method: "GET", path: target("outcomes", subject), headers, reads: "outcome" };
  }
  if (verb === "cancel") {
    return { method: "POST", path: target("outcomes", subject, "/cancel"), headers };
  }
  if (verb === "watch") {
    Object.assign(headers, { "content-type": "application/json", "leaseflow-seen": seen });
    const path = target("watch", subject);
    return { method: "POST", path, headers, body: args, reads: "digest", signal };
  }
  Object.assign(headers, { "content-type": "application/json", "idempotency-key": id });
  return { method: "POST", path: target("workflows", subject), headers, body: args };
}

/**
 * @param {import("node:http").IncomingMessage} response @param {string | undefined} reads
 * @param {() => void} onChunk
 */
async function read(response, reads, onChunk) {
  const isFeed = response.headers["content-type"]?.startsWith("application/jsonl");
  if (reads === "changes" && response.statusCode === 200 && isFeed) return { changes: response };
  const chunks = [];
  let bytes = 0;
  for await (const chunk of response) {
    onChunk();
    chunks.push(chunk);
    bytes += chunk.length;
    if (bytes > (reads === "lines" ? HISTORY_BYTES_MAX : BODY_BYTES_MAX)) break;
  }
  const body = parse(Buffer.concat(chunks).toString());
  if (isFromWorker(response.statusCode, body, reads)) return body;
  throw new Error(`${NOT_A_WORKER} (it answered ${response.statusCode})`);
}

/** @param {string} text */
function parse(text) {
  try {
    return fromJson(text);
  } catch {
    return undefined;
  }
}

/**
 * A proxy's error page says nothing about effects, even in JSON. It may look like the answer to
 * another kind of call.
 * @param {number | undefined} status @param {any} body @param {string} [reads]
 */
function isFromWorker(status, body, reads) {
  if (typeof body !== "object" || body === null) return false;
  if (status === 200) {
    return reads === undefined || reads === "outcome" ? body.status === "committed" : reads in body;
  }
  if (body.status === undefined) {
    const ending = ABSENT_ENDINGS.get(reads ?? "");
    const isAbsent = ending && typeof body.message === "string" && body.message.endsWith(ending);
    return status === 404 && body.code === "not_found" && Boolean(isAbsent);
  }
  if (typeof body.code !== "string") return false;
  return body.status === "aborted" ? status === 409 : ["refused", "unknown"].includes(body.status);
}

module.exports = { GREETING_TIMEOUT_MS, IDLE_TIMEOUT_MS, Worker, target, within };
