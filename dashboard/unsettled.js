// The runs whose outcomes nobody has seen. Each is stored before it is sent, so that its
// id outlives the page and the tab. Each is an item of its own, so tabs lose none of each other's.

const PREFIX = "leaseflow-run:";

/**
 * @typedef {object} Run
 * @property {string} workflow
 * @property {string} args
 * @property {string} id
 * @property {number} firstSentMs
 * @property {boolean} isTyped whether the user chose the id
 */

/** @param {Run} run */
export const remember = (run) => localStorage.setItem(PREFIX + run.id, JSON.stringify(run));

/** @param {Run} run */
export const forget = (run) => localStorage.removeItem(PREFIX + run.id);

/** @returns {Run[]} the newest first */
export const unsettledRuns = () =>
  Object.entries(localStorage)
    .filter(([item]) => item.startsWith(PREFIX))
    .map(([, text]) => JSON.parse(text))
    .sort((one, other) => other.firstSentMs - one.firstSentMs);
