// An OpenID Connect issuer on loopback, which signs with RSA, as most do.

import { generateKeyPairSync, sign } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";

export async function startIssuer() {
  const { publicKey, privateKey } = generateKeyPairSync("rsa", { modulusLength: 2048 });
  const server = createServer((request, response) => {
    const answers = /** @type {Record<string, object>} */ ({
      "/.well-known/openid-configuration": {
        issuer: url,
        jwks_uri: `${url}/keys`,
        device_authorization_endpoint: `${url}/device`,
        token_endpoint: `${url}/token`,
      },
      "/keys": { keys: [{ ...publicKey.export({ format: "jwk" }), kid: "k" }] },
      "/device": { device_code: "d", user_code: "ABCD-1234", verification_uri: url, interval: 1 },
      "/token": issuer.approved
        ? { id_token: issuer.approved }
        : { error: "authorization_pending" },
    });
    response.end(JSON.stringify(answers[request.url ?? ""]));
  });
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  const url = `http://127.0.0.1:${/** @type {any} */ (server.address()).port}`;
  const encode = (/** @type {object} */ part) =>
    Buffer.from(JSON.stringify(part)).toString("base64url");
  const issuer = {
    /** What the device flow gives, once its person has agreed. */
    approved: "",
    /** The flags of `issuers add` that let `subject` in. @param {string} subject */
    flags: (subject) => ["--issuer", url, "--audience=leaseflow", `--claim=sub=${subject}`],
    /** @param {string} subject */
    sign(subject) {
      const claims = { iss: url, aud: "leaseflow", sub: subject, exp: Date.now() / 1000 + 3600 };
      const message = `${encode({ alg: "RS256", kid: "k" })}.${encode(claims)}`;
      return `${message}.${sign("sha256", Buffer.from(message), privateKey).toString("base64url")}`;
    },
    stop: () => void server.close().closeAllConnections(),
  };
  return issuer;
}
