// `TextEncoder` and `TextDecoder`, for UTF-8 alone.

const UTF8_LABEL = /^\s*(utf-?8|unicode-1-1-utf-8|unicode(11|20)utf8|x-unicode20utf8)\s*$/i;
// The host decodes this much at a time, so that a call's limits apply to the whole.
const DECODED_BYTES_MAX = 65536;

const isContinuation = (byte) => (byte & 0xc0) === 0x80;

// Where to cut `bytes`, at `end` or just before, so that no character is left unfinished.
function lastBoundary(bytes, end) {
  let lead = end - 1;
  while (lead > 0 && lead > end - 3 && isContinuation(bytes[lead])) lead--;
  const length = Math.clz32(~bytes[lead] << 24);
  return bytes[lead] >= 0xc2 && bytes[lead] <= 0xf4 && lead + length > end ? lead : end;
}

function decodeUtf8(bytes, isFatal) {
  let text = "";
  for (let start = 0, end; start < bytes.length; start = end) {
    end = start + DECODED_BYTES_MAX;
    if (end < bytes.length) end = lastBoundary(bytes, end);
    const piece = host.decodeUtf8(bytes.subarray(start, end), isFatal);
    if (piece === undefined)
      throw new TypeError("The encoded data was not valid for encoding utf-8");
    text += piece;
  }
  return text;
}

defineInterface(
  class TextEncoder {
    get encoding() {
      return "utf-8";
    }

    encode(text = "") {
      return host.encodeUtf8(wellFormed(text));
    }

    encodeInto(text, target) {
      const bytes = host.encodeUtf8(wellFormed(`${text}`.slice(0, target.length + 1)));
      const fitting = bytes.subarray(0, lastBoundary(bytes, Math.min(bytes.length, target.length)));
      target.set(fitting);
      return { read: decodeUtf8(fitting).length, written: fitting.length };
    }
  },
);

defineInterface(
  class TextDecoder {
    #isFatal;
    #keepsMark;
    // What the last call left unfinished, if it said that more would come.
    #pending;
    #hasBegun = false;

    constructor(label = "utf-8", options) {
      if (!UTF8_LABEL.test(label)) throw new RangeError(`only UTF-8 can be decoded, not ${label}`);
      this.#isFatal = Boolean(options?.fatal);
      this.#keepsMark = Boolean(options?.ignoreBOM);
    }

    get encoding() {
      return "utf-8";
    }

    get fatal() {
      return this.#isFatal;
    }

    get ignoreBOM() {
      return this.#keepsMark;
    }

    decode(input = new Uint8Array(), options) {
      if (!ArrayBuffer.isView(input) && !(input instanceof ArrayBuffer)) {
        throw new TypeError("decode takes an ArrayBuffer or a view of one");
      }
      let bytes = ArrayBuffer.isView(input) ? bytesOf(input) : new Uint8Array(input);
      const [pending, hasBegun] = [this.#pending, this.#hasBegun];
      [this.#pending, this.#hasBegun] = [undefined, false];
      if (pending?.length) {
        const joined = new Uint8Array(pending.length + bytes.length);
        joined.set(pending);
        joined.set(bytes, pending.length);
        bytes = joined;
      }
      const end = options?.stream ? lastBoundary(bytes, bytes.length) : bytes.length;
      const text = decodeUtf8(bytes.subarray(0, end), this.#isFatal);
      if (options?.stream)
        [this.#pending, this.#hasBegun] = [bytes.slice(end), hasBegun || end > 0];
      return !hasBegun && !this.#keepsMark && text.startsWith("\ufeff") ? text.slice(1) : text;
    }
  },
);
