// `tx.sorted`. The host checks every argument, but would only say that `undefined` is not JSON.

function sorted(name) {
  host.openSorted(name);
  return {
    get: (key) => host.getEntry(name, key ?? null),
    put: (key, value) => host.putEntry(name, [key ?? null, value]),
    delete: (key) => host.deleteEntry(name, key ?? null),
    range: (options) => host.range(name, options ?? {}),
  };
}
