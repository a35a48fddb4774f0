// `tx.sorted`. The host checks every argument, but would only say that `undefined` is not JSON.

function sorted(name) {
  host.openSorted(name);
  return {
    get: (key) => host.getEntry(name, key ?? null),
    put(key, value, options) {
      if (options === undefined) return host.putEntry(name, [key ?? null, value]);
      throw new TypeError("an entry of a collection cannot expire, so its put takes no options");
    },
    delete: (key) => host.deleteEntry(name, key ?? null),
    range: (options) => host.range(name, options ?? {}),
  };
}
