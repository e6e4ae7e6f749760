/** The process's shared connections. There is one to each worker, however many clients and tenants use it. */

import type { Socket } from "node:net";
import { fieldsOf, nodesDispatcher } from "./dispatch.js";
import { Connection } from "./mux.js";

/** Spaces the tries for a connection, since a gateway or an earlier release may refuse them all. */
const upgradeEveryMs = 5000;
/** How long a connection lasts whose worker has refused the proxy's token. It may only have been unable to check it. */
const askTrustEveryMs = 60_000;

interface Way {
  connection?: Connection;
  triedAt: number;
}

const ways = new Map<string, Map<string, Way>>(); // by the proxy's token, and then by origin

/** Returns the connection to a worker. If there is none, it has one made for later. `authorization` only opens the door. */
export function connectionTo(origin: string, authorization: string, proxyToken: string): Connection | undefined {
  const byOrigin = ways.get(proxyToken) ?? new Map<string, Way>();
  const way = byOrigin.get(origin);
  if (way?.connection && !way.connection.retired) return way.connection;
  if (!way || performance.now() - way.triedAt > upgradeEveryMs) {
    const next = { triedAt: performance.now() };
    ways.set(proxyToken, byOrigin.set(origin, next));
    upgrade(next, origin, authorization, proxyToken);
  }
  return undefined;
}

function upgrade(way: Way, origin: string, authorization: string, proxyToken: string): void {
  const headers = proxyToken ? { authorization, "paddock-proxy": proxyToken } : { authorization };
  const ignore = () => true; // after a refusal or an error, requests go on as they are
  nodesDispatcher()?.dispatch(
    { method: "GET", origin, path: "/v1/mux", upgrade: "paddock-mux/3", headers, headersTimeout: upgradeEveryMs / 2 },
    {
      onConnect: ignore,
      onHeaders: ignore,
      onData: ignore,
      onComplete: ignore,
      onError: ignore,
      onUpgrade(_status, fields, socket) {
        const standing = fieldsOf(fields ?? [])["paddock-proxy"];
        // eslint-disable-next-line @typescript-eslint/no-unsafe-class-instance-assignment -- undici hands over the socket itself
        const connection = (way.connection = new Connection(socket as Socket, standing === "trusted"));
        if (!proxyToken || connection.trusted) return;
        process.emitWarning(`${origin} refuses the proxyToken (${String(standing)}), so reads take longer: it needs a named token with the scope proxy`);
        setTimeout(connection.retire.bind(connection), askTrustEveryMs).unref();
      },
    },
  );
}
