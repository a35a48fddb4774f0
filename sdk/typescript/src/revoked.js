// Reading the file of authorities, and turning away a server whose key is in `revoked.pem` beside it.
//
// A block begins at the start of a line, or just after another. Any other text is a comment. But it
// could be revocations in another encoding, so in `revoked.pem` it must begin with `#`.

"use strict";

const { X509Certificate } = require("node:crypto");
const { lstatSync, readFileSync } = require("node:fs");
const { dirname, isAbsolute, resolve } = require("node:path");
const { checkServerIdentity } = require("node:tls");

/** A block, or else the rest of a line. */
const PIECE =
  /-----BEGIN ([^-\r\n]+)-----((?:(?!-----).)*)-----END \1-----|[^ \t\r\n\f\ufeff][^\r\n]*/gs;
/** As where a file's line breaks were lost. A comment that only names the markers has none. */
const BLOCK_IN_A_LINE = /-----BEGIN [^-]+-----[^-]{64,}-----END /;
const BASE64 = /^[A-Za-z0-9+/= \t\r\n\f]*$/;

/**
 * A path that means the same after a change of directory. Links stay, since they may be swapped,
 * and so must "..", which `resolve` drops with the link before it, as only Windows does.
 * @param {string} file @returns {string}
 */
function anchored(file) {
  if (process.platform === "win32") return resolve(file);
  return isAbsolute(file) ? file : `${process.cwd()}/${file}`;
}

/** @param {string} caFile @returns {typeof checkServerIdentity} */
function checkUnlessRevoked(caFile) {
  const list = `${dirname(caFile)}/revoked.pem`;
  return (host, shown) => {
    try {
      // A link that leads nowhere is a list that cannot be read.
      if (lstatSync(list, { throwIfNoEntry: false }) && isListed(shown.raw, list)) {
        return new Error("its certificate is revoked");
      }
    } catch (cause) {
      return new Error(`cannot tell what is revoked: ${/** @type {Error} */ (cause).message}`, {
        cause,
      });
    }
    return checkServerIdentity(host, shown);
  };
}

/**
 * It compares keys, since anybody can respell an ECDSA signature.
 * @param {Buffer} shown @param {string} list @returns {boolean}
 */
function isListed(shown, list) {
  const { publicKey } = new X509Certificate(shown);
  const keys = certificatesIn(list, true).map((certificate, index) => {
    try {
      return new X509Certificate(certificate).publicKey;
    } catch (cause) {
      throw new Error(`in ${list}, certificate number ${index + 1} cannot be read`, { cause });
    }
  });
  return keys.some((key) => key.equals(publicKey));
}

/**
 * Each in PEM. Any other block could be a revocation, unless it is of their keys.
 * @param {string} file @param {boolean} isOfRevocations @returns {string[]}
 */
function certificatesIn(file, isOfRevocations) {
  const text = readFileSync(file, "utf8");
  const malformed = (/** @type {string} */ why) => new Error(`${file} is not PEM in UTF-8: ${why}`);
  if (text.includes("\0")) throw malformed("it has zero bytes");
  const pieces = [...text.matchAll(PIECE)];
  for (const piece of pieces) {
    const fault = faultIn(piece, isOfRevocations);
    if (fault) throw malformed(`line ${text.slice(0, piece.index).split("\n").length} ${fault}`);
  }
  const blocks = pieces.filter(([, label]) => label);
  const found = blocks.filter(([, label]) => label.endsWith("CERTIFICATE"));
  for (const [, label] of blocks) {
    if (found.length === 0 || !/(CERTIFICATE|PRIVATE KEY|PARAMETERS)$/.test(label)) {
      throw new Error(`${file} has a block of ${label}, and only certificates are read`);
    }
  }
  return found.map(([, given, body]) => {
    const label = given === "TRUSTED CERTIFICATE" ? given : "CERTIFICATE";
    const lines = body.trim().replace(/\s+/g, "\n");
    return `-----BEGIN ${label}-----\n${lines}\n-----END ${label}-----\n`;
  });
}

/** @param {RegExpMatchArray} piece @param {boolean} isOfRevocations */
function faultIn([text, label, body], isOfRevocations) {
  if (label && (BASE64.test(body) || label.endsWith("PRIVATE KEY"))) return undefined;
  if (text.startsWith("-----BEGIN ")) return "begins a block that is damaged or cut short";
  if (text.startsWith("-----END ")) return "ends a block that did not begin at the start of a line";
  if (BLOCK_IN_A_LINE.test(text))
    return "has a block after other text; give that a line of its own";
  if (!isOfRevocations || text.startsWith("#")) return undefined;
  return "is neither in a block nor a comment; if the file is in base64, decode it; begin any comment with #";
}

/** @param {string} file @returns {string} */
function readPem(file) {
  // Given no text at all, Node would trust its own authorities.
  return `${certificatesIn(file, false).join("")}\n`;
}

module.exports = { anchored, certificatesIn, checkUnlessRevoked, readPem };
