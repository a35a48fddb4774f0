// `tx.sorted`. The host checks every argument, but would only say that `undefined` is not JSON.

function sorted(name, surplus, all) {
  if (surplus !== undefined) checkCallback("tx.sorted(key)", surplus, all);
  host.openSorted(name);
  return {
    get(key, surplus, all) {
      if (surplus !== undefined) checkCallback("get(sortKey)", surplus, all);
      return host.getEntry(name, key ?? null);
    },
    put(key, value, options) {
      if (options === undefined) return host.putEntry(name, [key ?? null, value]);
      throw new TypeError("an entry of a collection cannot expire, so its put takes no options");
    },
    delete(key, surplus, all) {
      if (surplus !== undefined) checkCallback("delete(sortKey)", surplus, all);
      return host.deleteEntry(name, key ?? null);
    },
    range(options, surplus, all) {
      if (surplus !== undefined) checkCallback("range(options)", surplus, all);
      return host.range(name, options ?? {});
    },
  };
}
