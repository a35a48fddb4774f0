// `crypto`, without `subtle`, whose every method gives a promise.

const RANDOM_BYTES_MAX = 65536;

defineGlobal("crypto", {
  [Symbol.toStringTag]: "Crypto",

  getRandomValues(array) {
    if (!typedArrayName.call(array) || typedArrayName.call(array).startsWith("Float")) {
      throw new DOMException(
        "getRandomValues takes a typed array of integers",
        "TypeMismatchError",
      );
    }
    if (array.byteLength > RANDOM_BYTES_MAX) {
      const rule = `getRandomValues fills at most ${RANDOM_BYTES_MAX} bytes at once`;
      throw new DOMException(rule, "QuotaExceededError");
    }
    bytesOf(array).set(host.randomBytes(array.byteLength));
    return array;
  },

  randomUUID() {
    const bytes = host.randomBytes(16);
    bytes[6] = (bytes[6] & 0x0f) | 0x40;
    bytes[8] = (bytes[8] & 0x3f) | 0x80;
    const hex = bytes.toHex();
    return [
      hex.slice(0, 8),
      hex.slice(8, 12),
      hex.slice(12, 16),
      hex.slice(16, 20),
      hex.slice(20),
    ].join("-");
  },
});
