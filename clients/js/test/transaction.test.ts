import assert from "node:assert/strict";
import { test } from "node:test";
import { createClient, LibsqlError } from "@libsql/client";
import { drizzle } from "drizzle-orm/libsql";
import { integer, sqliteTable } from "drizzle-orm/sqlite-core";
import { retryingFetch, transaction } from "../src/index.js";
import { newTenant } from "./cluster.js";

const counter = sqliteTable("counter", { n: integer().notNull() });

async function counting() {
  const tenant = await newTenant();
  const client = createClient({ ...tenant, fetch: retryingFetch() });
  await client.executeMultiple("CREATE TABLE counter(n NOT NULL); INSERT INTO counter VALUES (0)");
  const db = drizzle(client);
  /** Each adds one by reading first, and returns what it read. */
  const ways = [
    (between: () => unknown) =>
      transaction(client, async (tx) => {
        const n = Number((await tx.execute("SELECT n FROM counter")).rows[0]?.n);
        await between();
        await tx.execute({ sql: "UPDATE counter SET n = ?", args: [n + 1] });
        return n;
      }),
    (between: () => unknown) =>
      transaction(db, async (tx) => {
        const n = Number((await tx.select().from(counter))[0]?.n);
        await between();
        await tx.update(counter).set({ n: n + 1 });
        return n;
      }),
  ];
  return { tenant, client, ways, count: async () => (await db.select().from(counter))[0]?.n };
}

test("transaction starts again after a conflict", async () => {
  for (const way of [0, 1]) {
    const { tenant, client, ways, count } = await counting();
    await tenant.makeConcurrent();
    let runs = 0;
    const read = await ways[way]?.(() => runs++ || client.execute("UPDATE counter SET n = 10"));
    assert.deepEqual([read, runs, await count()], [10, 2, 11]);
  }
});

test("transaction starts again after its writer is killed", async () => {
  for (const way of [0, 1]) {
    const { tenant, ways, count } = await counting();
    let runs = 0;
    await ways[way]?.(() => runs++ || tenant.killWriter());
    assert.deepEqual([runs > 1, await count()], [true, 1]);
  }
});

test("transaction rolls back at any other error, whatever its text says", async () => {
  const { ways, count } = await counting();
  let runs = 0;
  for (const way of ways) await assert.rejects(way(() => Promise.reject(new Error(`SQLITE_BUSY ${String(++runs)}`))), /SQLITE_BUSY/);
  assert.deepEqual([runs, await ways[0]?.(() => 0), await count()], [2, 0, 1]);
});

test("transaction never repeats a COMMIT that may have applied, and gives up in time", async () => {
  for (const code of ["OUTCOME_UNKNOWN", "STREAM_EXPIRED", "SQLITE_BUSY"]) {
    let runs = 0;
    const db = { transaction: (work: (tx: null) => Promise<unknown>) => work(null).then(() => Promise.reject(new LibsqlError("no", code))) };
    await assert.rejects(transaction(db, () => Promise.resolve(runs++), code === "SQLITE_BUSY" ? { giveUpAfterMs: 0 } : {}), { code });
    assert.equal(runs, 1);
  }
});

test("transaction starts again after its socket has closed, unless its COMMIT may have applied", async () => {
  const stopping = "was closed with code 1001: the server is stopping. Requests that got no answer were not run";
  for (const [why, atCommit, want, code = "HRANA_WEBSOCKET_ERROR"] of [
    [stopping, false, 2],
    [stopping, true, 2],
    ["Received a duplicated hello response", true, 2, "HRANA_PROTO_ERROR"],
    ["Received unexpected OK response", true, 1, "HRANA_PROTO_ERROR"],
    ["was closed with code 1006", false, 2],
    ["was closed with code 1006", true, 1],
    ["was closed with code 1001: a gateway is going away", true, 1],
    ["was closed with code 1009: a message has over 33554432 bytes", false, 1],
  ] as const) {
    let runs = 0;
    const failOnce = (now: boolean) => (now && runs === 1 ? Promise.reject(new LibsqlError(`WebSocket ${why}`, code)) : Promise.resolve());
    const db = { transaction: (work: (tx: null) => Promise<unknown>) => work(null).then(() => failOnce(atCommit)) };
    await transaction(db, () => failOnce(++runs > 0 && !atCommit)).catch(() => undefined);
    assert.equal(runs, want, why);
  }
});

test("transaction doesn't start again after a refusal that the next run would meet too", async () => {
  for (const [code, want] of Object.entries({ TOO_LARGE: 1, CONFLICT: 1, OVERLOADED: 2, UNAVAILABLE: 2 })) {
    let runs = 0;
    const lost = new LibsqlError(`the transaction was rolled back, since this request was refused with ${code}: the cause`, "STREAM_EXPIRED");
    const db = { transaction: (work: (tx: null) => Promise<unknown>) => work(null) };
    await transaction(db, () => (++runs === 1 ? Promise.reject(lost) : Promise.resolve())).catch(() => undefined);
    assert.equal(runs, want, code);
  }
});

test("transaction doesn't take a replica's busy file after its COMMIT for a conflict", async () => {
  let runs = 0;
  const busy = new LibsqlError("Failed to checkpoint WAL: database is locked", "SQLITE_BUSY");
  const db = { transaction: (work: (tx: null) => Promise<unknown>) => work(null).then(() => (runs === 1 ? Promise.reject(busy) : undefined)) };
  await assert.rejects(transaction(db, () => Promise.resolve(runs++)), busy);
  assert.equal(runs, 1);
});

test("transaction waits for a server that is restarting, but not for one that refuses it", async () => {
  const cases = { "connect ECONNREFUSED 127.0.0.1:7100": 2, "": 2, "socket hang up": 2, "Unexpected server response: 502": 2, "Unexpected server response: 404": 1, "self-signed certificate": 1 };
  for (const [why, want] of Object.entries(cases)) {
    let tries = 0;
    const db = { transaction: (work: (tx: null) => Promise<unknown>) => (++tries === 1 ? Promise.reject(new LibsqlError(why, "HRANA_WEBSOCKET_ERROR")) : work(null)) };
    await transaction(db, () => Promise.resolve()).catch(() => undefined);
    assert.equal(tries, want, why);
  }
});

test("transaction never starts again after a COMMIT of the work's own", async () => {
  const { client, count } = await counting();
  const add = "UPDATE counter SET n = n + 1";
  let runs = 0;
  const loseOnce = () => (runs++ ? Promise.resolve() : Promise.reject(new LibsqlError("it was lost", "STREAM_EXPIRED")));
  const script = (sql: string) => transaction(client, (tx) => tx.executeMultiple(sql).then(loseOnce));
  for (const way of [
    () => script(`${add}; /* it's done */ commit; BEGIN`),
    () => script(`ROLLBACK; ${add}; BEGIN`),
    () => transaction(client, (tx) => tx.batch([add, { sql: "END" }, "BEGIN"]).then(loseOnce)),
    () =>
      transaction(drizzle(client), async (tx) => {
        for (const sql of [add, "COMMIT", "BEGIN"]) await tx.run(sql);
        await loseOnce();
      }),
  ]) {
    runs = 0;
    await assert.rejects(way(), /it was lost/);
  }
  runs = 0;
  await script(`SAVEPOINT a; ROLLBACK TO a; ${add} WHERE '; COMMIT' NOTNULL`);
  assert.deepEqual([runs, await count()], [2, 5]);
});

test("a nested call leaves a lost transaction to the outer one", async () => {
  const { client } = await counting();
  const runs = { outer: 0, inner: 0 };
  await transaction(drizzle(client), async (tx) => {
    runs.outer++;
    await transaction(tx, () => {
      if (++runs.inner === 1) throw new LibsqlError("the transaction was rolled back", "STREAM_EXPIRED");
      return Promise.resolve();
    });
  });
  assert.deepEqual(runs, { outer: 2, inner: 2 });
});
