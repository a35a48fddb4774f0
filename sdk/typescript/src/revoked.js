// Reading the file of authorities, and turning away a server whose key is in `revoked.pem` beside it.

"use strict";

const { X509Certificate } = require("node:crypto");
const { existsSync, readFileSync } = require("node:fs");
const { dirname, isAbsolute, resolve } = require("node:path");
const { checkServerIdentity } = require("node:tls");

const BLOCK = /-----BEGIN ([^-\n]+)-----(.*?)-----END \1-----/gs;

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
  const keys = certificatesIn(list).map((certificate, index) => {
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
 * @param {string} file @returns {string[]}
 */
function certificatesIn(file) {
  const text = readFileSync(file, "utf8");
  const blocks = [...text.matchAll(BLOCK)];
  const isWhole = ["-BEGIN ", "-END "].every((it) => text.split(it).length === blocks.length + 1);
  if (!isWhole || text.includes("\0")) throw new Error(`${file} is not PEM in UTF-8`);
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

/** @param {string} file @returns {string} */
function readPem(file) {
  // Given no text at all, Node would trust its own authorities.
  return `${certificatesIn(file).join("")}\n`;
}

module.exports = { anchored, checkUnlessRevoked, readPem };
