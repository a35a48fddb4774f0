// Which cluster a client talks to.
//
// Two clusters know nothing of each other's ids, so one id would run in both. A client keeps to the
// first cluster that it calls, and follows its URLs to another only once no address can be its own
// cluster's. A call that is in doubt never follows.

"use strict";

/** An address that is silent for less may only be restarting. */
const SILENCE_MS_MAX = 30_000;
/** A balancer may have both clusters behind one address. */
const CHANGE_MS_MAX = 1000;

/** What one address has said of its cluster. */
class Sighting {
  /** @type {string | undefined} */
  cluster;
  #isClosed = false;
  #untilMs = Infinity;
  /** @type {{ cluster?: string, untilMs: number }} */
  #former = { untilMs: -Infinity };

  /** @param {string} cluster @param {boolean} isClosed */
  hear(cluster, isClosed) {
    if (this.cluster && cluster !== this.cluster) {
      const untilMs = Math.min(this.#untilMs, performance.now() + CHANGE_MS_MAX);
      this.#former = { cluster: this.cluster, untilMs };
    }
    [this.cluster, this.#isClosed] = [cluster, isClosed];
    this.renew();
  }

  /** It has answered a greeting. An older worker names its cluster only in an upgrade. */
  renew() {
    this.#untilMs = this.cluster && !this.#isClosed ? Infinity : -Infinity;
  }

  /** It has not answered a greeting. */
  miss() {
    const untilMs = this.cluster ? performance.now() + SILENCE_MS_MAX : -Infinity;
    this.#untilMs = Math.min(this.#untilMs, untilMs);
  }

  /** An address that has never been asked may serve any. @param {string} cluster */
  mayServe(cluster) {
    const nowMs = performance.now();
    if (this.#former.cluster === cluster && nowMs < this.#former.untilMs) return true;
    return (this.cluster ?? cluster) === cluster && nowMs < this.#untilMs;
  }
}

class Home {
  #hosts;
  /** @type {string | undefined} */
  #cluster;

  /** @param {import("./host.js").Host[]} hosts */
  constructor(hosts) {
    this.#hosts = hosts;
  }

  /**
   * The cluster for a call that is not in doubt, and has come to `worker`.
   * @param {import("./worker.js").Worker} worker
   */
  clusterAt(worker) {
    const theirs = worker.sighting.cluster;
    const own = (this.#cluster ??= theirs);
    if (!own || !theirs || theirs === own) return own;
    const all = this.#hosts.flatMap((host) => host.workers);
    const remaining = all.filter((it) => it.sighting.mayServe(own));
    // A later attempt goes by what they say.
    for (const it of remaining) it.greet();
    return remaining.length > 0 ? own : (this.#cluster = theirs);
  }
}

module.exports = { Home, Sighting };
