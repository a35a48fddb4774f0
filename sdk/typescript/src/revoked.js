// Reading the file of authorities, and turning away a server whose key is in `revoked.pem` beside it.

"use strict";

const { X509Certificate } = require("node:crypto");
const { existsSync, readFileSync } = require("node:fs");
const { dirname, isAbsolute, resolve } = require("node:path");
const { checkServerIdentity } = require("node:tls");

const BEGIN = "-----BEGIN CERTIFICATE-----";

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
      if (existsSync(list) && isListed(shown.raw, list)) {
        return new Error("its certificate is revoked");
      }
    } catch (cause) {
      return new Error(`cannot read ${list} as PEM in UTF-8`, { cause });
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
  const blocks = readPem(list).replaceAll(" TRUSTED ", " ").split(BEGIN).slice(1);
  return blocks.some((rest) => new X509Certificate(BEGIN + rest).publicKey.equals(publicKey));
}

/** @param {string} file @returns {string} */
function readPem(file) {
  const text = readFileSync(file, "utf8");
  if (text.includes("\0")) throw new Error(`${file} is not PEM in UTF-8`);
  // Files that were joined may each have had a byte order mark.
  return text.replaceAll("\ufeff", "");
}

module.exports = { anchored, checkUnlessRevoked, readPem };
