// What `events` gives. A loop takes a call of `next` to mean that its last event was handled, which
// holds only if it has one reader. So each `for await` gets a loop of its own, and a `next` that
// comes before the last one has given its event is refused.

"use strict";

/**
 * @template T
 * @param {() => AsyncGenerator<T, void>} begin makes a loop
 * @param {Set<AsyncGenerator<T, void>>} [siblings] has this iterator until it ends
 * @returns {AsyncGenerator<T, void>}
 */
function eventIterator(begin, siblings) {
  const loop = begin();
  const [next, end] = [loop.next.bind(loop), loop.return.bind(loop)];
  /** They end with this one. @type {Set<AsyncGenerator<T, void>>} */
  const children = new Set();
  let [isAsked, isEnded] = [false, false];

  function leave() {
    isEnded = true;
    siblings?.delete(loop);
  }

  loop.next = async () => {
    if (isAsked) {
      throw new TypeError("a loop gives one event at a time; for more at once, run several loops");
    }
    isAsked = true;
    let step;
    try {
      return (step = await next());
    } finally {
      isAsked = false;
      if (!step || step.done) leave();
    }
  };
  loop.return = async (value) => {
    leave();
    return (await Promise.all([end(value), ...[...children].map((child) => child.return())]))[0];
  };
  loop.throw = (error) => loop.return().then(() => Promise.reject(error));
  loop[Symbol.asyncIterator] = () => (isEnded ? loop : eventIterator(begin, children));
  siblings?.add(loop);
  return loop;
}

module.exports = { eventIterator };
