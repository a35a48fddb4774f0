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
/** So such an address is also greeted this often, since that time may pass with nobody asking. */
const CHANGE_GREETINGS = 8;

/** What one address has said of its cluster. */
class Sighting {
  /** @type {string | undefined} */
  cluster;
  isClosed = false;
  /** Whether it has named its cluster in plain HTTP, and so checks a call's there. */
  isChecking = false;
  /** Whether it had named a cluster before the client rested. */
  wasKnown = false;
  /** Whether it has stopped counting as its cluster's. */
  #isOut = false;
  #silentSinceMs = Infinity;
  /** @type {{ cluster: string, untilMs: number, greetingsLeft: number } | undefined} */
  #former;

  /** Whether it is worth waiting for, if it falls silent. */
  get isKnown() {
    return !this.#isOut && (this.wasKnown || Boolean(this.cluster));
  }

  /** @param {string} cluster @param {boolean} isClosed */
  hear(cluster, isClosed) {
    if (this.cluster && cluster !== this.cluster) {
      const untilMs = performance.now() + CHANGE_MS_MAX;
      const former = { cluster: this.cluster, untilMs, greetingsLeft: CHANGE_GREETINGS };
      this.#former = this.#isOut ? undefined : former;
    }
    [this.cluster, this.isClosed] = [cluster, isClosed];
    [this.#isOut, this.#silentSinceMs] = [isClosed, Infinity];
  }

  /** It has answered a greeting. An older worker names its cluster only in an upgrade. */
  renew() {
    if (this.#former) this.#former.greetingsLeft--;
    [this.#isOut, this.#silentSinceMs] = [!this.cluster || this.isClosed, Infinity];
  }

  /** It has not answered a greeting. Time alone shows nothing, since nobody may have asked. */
  miss() {
    if (this.#former) this.#former.greetingsLeft--;
    const nowMs = performance.now();
    this.#silentSinceMs = Math.min(this.#silentSinceMs, nowMs);
    this.#isOut ||= !this.isKnown || nowMs - this.#silentSinceMs >= SILENCE_MS_MAX;
  }

  /** An address that has never been asked may serve any. @param {string} cluster */
  mayServe(cluster) {
    const former = this.#former;
    if (former?.cluster === cluster) {
      if (former.greetingsLeft > 0 || performance.now() < former.untilMs) return true;
    }
    return (this.cluster ?? cluster) === cluster && !this.#isOut;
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
   * Whether a call that is not in doubt should try elsewhere. A closed cluster's answer would put it
   * in doubt, and so keep it from an open one.
   * @param {import("./worker.js").Worker} worker
   */
  passesOver(worker) {
    const { cluster, isClosed } = worker.sighting;
    if (!cluster || !isClosed) return false;
    const others = this.#workers().filter(
      (it) => it.sighting.mayServe(cluster) || differ(cluster, it.sighting.cluster),
    );
    if (others.length === 0 && this.#hosts.every((host) => host.workers.length > 0)) return false;
    // Any of them may have opened or closed since.
    for (const it of [worker, ...others]) it.greet();
    return true;
  }

  /**
   * A run's answer does not say if its cluster has closed, which matters once another has been met.
   * @param {import("./worker.js").Worker} worker
   */
  noteFailure(worker) {
    const { cluster } = worker.sighting;
    if (this.#workers().some((it) => differ(cluster, it.sighting.cluster))) worker.greet();
  }

  #workers() {
    return this.#hosts.flatMap((host) => host.workers);
  }

  /**
   * The cluster for a call that is not in doubt, and has come to `worker`.
   * @param {import("./worker.js").Worker} worker
   */
  clusterAt(worker) {
    const theirs = worker.sighting.cluster;
    const own = (this.#cluster ??= theirs);
    if (!own || !theirs || theirs === own) return own;
    const remaining = this.#workers().filter((it) => it.sighting.mayServe(own));
    // A later attempt goes by what they say.
    for (const it of remaining) it.greet();
    const isWaking = this.#hosts.some((host) => host.isWaking);
    return remaining.length > 0 || isWaking ? own : (this.#cluster = theirs);
  }
}

/** @param {string | undefined} cluster @param {string | undefined} other */
function differ(cluster, other) {
  return cluster !== undefined && other !== undefined && cluster !== other;
}

module.exports = { Home, Sighting, differ };
