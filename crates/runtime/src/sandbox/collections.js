// `tx.sorted`. The host checks every argument, but would only say that `undefined` is not JSON.

function sorted(name, surplus) {
  if (surplus !== undefined && this?.sorted) checkSurplus("tx.sorted(key)");
  host.openSorted(name);
  // A method that was moved to another object is a callback there, and may get a surplus.
  return {
    get(key, surplus) {
      if (surplus !== undefined && this?.range) checkSurplus("get(sortKey)");
      return host.getEntry(name, key ?? null);
    },
    put(key, value, options) {
      if (options === undefined) return host.putEntry(name, [key ?? null, value]);
      throw new TypeError("an entry of a collection cannot expire, so its put takes no options");
    },
    delete(key, surplus) {
      if (surplus !== undefined && this?.range) checkSurplus("delete(sortKey)");
      return host.deleteEntry(name, key ?? null);
    },
    range(options, surplus) {
      if (surplus !== undefined && this?.range) checkSurplus("range(options)");
      return host.range(name, options ?? {});
    },
  };
}
