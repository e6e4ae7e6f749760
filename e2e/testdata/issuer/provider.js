// An OpenID Connect provider on a port of the system's choice, which prints its URL. The client "app" gets tokens from it,
// with the claims in its header X-Claims. The paths below /test/ change its keys, take it down, and count its fetches.
import { generateKeyPairSync } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";

import Provider from "oidc-provider";

const keys = new Map();
let serve;
let down = false;
let fetches = 0;

// useKeys lists the keys with these ids, of which the first signs.
function useKeys(ids) {
  for (const kid of ids.filter((id) => !keys.has(id))) {
    keys.set(kid, { ...generateKeyPairSync("rsa", { modulusLength: 2048 }).privateKey.export({ format: "jwk" }), kid });
  }
  serve = new Provider(issuer, {
    jwks: { keys: ids.map((id) => keys.get(id)) },
    clients: [{ client_id: "app", client_secret: "secret", grant_types: ["client_credentials"], redirect_uris: [], response_types: [] }],
    features: {
      devInteractions: { enabled: false },
      clientCredentials: { enabled: true },
      resourceIndicators: {
        enabled: true,
        getResourceServerInfo: (_, resource) => ({ scope: "", audience: resource.replace("urn:", ""), accessTokenFormat: "jwt", jwt: { sign: { kid: ids[0] } } }),
      },
    },
    ttl: { ClientCredentials: 3600 },
    formats: { customizers: { jwt: (ctx, _, jwt) => void Object.assign(jwt.payload, JSON.parse(ctx.get("x-claims"))) } },
  }).callback();
}

const server = createServer((request, response) => {
  const [, top, order, value] = request.url.split("/");
  if (top === "test") {
    if (order === "keys") useKeys(value.split(","));
    if (order === "down") down = value === "true";
    response.end(String(fetches));
  } else if (down) {
    request.socket.destroy();
  } else {
    if (top === ".well-known") fetches++;
    serve(request, response);
  }
});
await once(server.listen(0, "127.0.0.1"), "listening");
const issuer = `http://127.0.0.1:${server.address().port}`;
useKeys(["first"]);
console.log(issuer);
process.stdin.resume().on("end", () => process.exit());
