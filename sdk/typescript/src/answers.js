// What is sent as JSON, and what the answers mean. The client and the testbed share it.

export class LeaseflowError extends Error {
  /** @param {string} code @param {string} message @param {object} [details] */
  constructor(code, message, details) {
    super(message);
    this.name = new.target.name;
    this.code = code;
    Object.assign(this, details);
  }
}

export class AbortedError extends LeaseflowError {}
export class RefusedError extends LeaseflowError {}
export class AddressError extends RefusedError {}
export class UnknownError extends LeaseflowError {}

/**
 * The result in an answer's body, if it committed.
 * @param {any} body
 */
export function resultOf({ status, result, code, message, original }) {
  if (status === "committed") return result;
  if (status === "aborted") throw new AbortedError(code, message);
  throw new RefusedError(code, message, original && { original });
}

/**
 * `JSON.stringify`, but what it would silently turn into something else is an error.
 * @param {unknown} value
 */
export function toJson(value) {
  return JSON.stringify(value ?? null, (name, member) => {
    const isLost =
      typeof member === "number"
        ? !Number.isFinite(member)
        : member instanceof Map || member instanceof Set;
    if (isLost) throw new TypeError(`JSON cannot carry ${member}${name && `, at "${name}"`}`);
    return member;
  });
}
