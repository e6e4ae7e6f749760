import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { type Client, createClient } from "@libsql/client";
import { retryingFetch } from "../src/index.js";
import { newTenant, restartProxy, socketUrl } from "../test/cluster.js";

const insert = (a: number) => ({ sql: "INSERT INTO t VALUES (?)", args: [a] });

async function transact(db: Client, a: number, think?: () => Promise<void>): Promise<void> {
  const tx = await db.transaction("write");
  try {
    await tx.execute("SELECT count(*) FROM t");
    await think?.();
    await tx.execute(insert(a));
    await tx.commit();
  } finally {
    tx.close();
  }
}

type Write = (db: Client, a: number) => Promise<unknown>;
const oneRequest: Write[] = [(db, a) => db.execute(insert(a)), (db, a) => db.batch([insert(a)], "write")];

/** Gives each client a caller for each write. No call may fail. */
async function writeThroughRestarts(clients: [Client, ...Client[]], writes: Write[]): Promise<void> {
  const [db] = clients;
  await db.execute("CREATE TABLE t(a UNIQUE)");
  const over = new AbortController();
  let sent = 0;
  async function keepWriting(client: Client, write: Write): Promise<void> {
    while (!over.signal.aborted) await write(client, ++sent);
  }
  async function restartTwice(): Promise<void> {
    await restartProxy();
    await db.execute("SELECT 1");
    await restartProxy();
    over.abort();
  }
  try {
    await Promise.all([restartTwice(), ...clients.flatMap((client) => writes.map((write) => keepWriting(client, write)))]);
    assert.equal((await db.execute("SELECT count(*) FROM t")).rows[0]?.[0], sent);
  } finally {
    over.abort();
    for (const client of clients) client.close();
  }
}

test("callers that queue for one tenant see no error when their only proxy restarts", async () => {
  const tenant = await newTenant();
  const { url, authToken } = tenant;
  await writeThroughRestarts(
    [createClient({ url, authToken }), createClient({ url: socketUrl(tenant), authToken }), createClient({ url, authToken, fetch: retryingFetch() })],
    [transact, transact, transact, ...oneRequest],
  );
});

function carrySlowly(from: Socket, to: Socket): void {
  const oneWayMs = 120;
  from.on("data", (data) => setTimeout(() => to.write(data), oneWayMs));
  from.on("close", () => setTimeout(() => to.end(), oneWayMs));
  from.on("error", () => undefined); // "close" follows
}

test("nor do the callers on a socket from another continent", async (t) => {
  const tenant = await newTenant();
  const url = new URL(socketUrl(tenant));
  const proxy = { host: url.hostname, port: Number(url.port), noDelay: true };
  const link = createServer({ noDelay: true }, (near) => {
    const far = connect(proxy);
    carrySlowly(near, far);
    carrySlowly(far, near);
  });
  await once(link.listen(0, proxy.host), "listening");
  t.after(() => link.close());
  url.port = String((link.address() as AddressInfo).port);
  await writeThroughRestarts([createClient({ url: url.href, authToken: tenant.authToken })], [transact, ...oneRequest]);
});

test("nor do those of a process that stalls after each call", async () => {
  const tenant = await newTenant();
  const stall = () => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 250);
  const writes = oneRequest.map((write): Write => (db, a) => write(db, a).then(stall));
  await writeThroughRestarts([createClient({ url: socketUrl(tenant), authToken: tenant.authToken })], writes);
});

test("nor do those whose socket always has a transaction open", async () => {
  const tenant = await newTenant();
  const slowly: Write = (db, a) => transact(db, a, () => sleep(170));
  await writeThroughRestarts([createClient({ url: socketUrl(tenant), authToken: tenant.authToken })], [slowly, slowly, slowly, ...oneRequest]);
});
