// @tursodatabase/serverless forgets its baton whenever a request throws.
import assert from "node:assert/strict";
import { test } from "node:test";
import { connect, type Connection } from "@tursodatabase/serverless";
import { retryingFetch } from "../src/index.js";
import { newTenant } from "./cluster.js";

const endless = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT count(*) FROM n";
const briefly = { queryTimeout: 200 };
const dropped = { code: "STREAM_EXPIRED", message: /dropped its transaction's baton/ };
const plainFetch = fetch;

async function start() {
  const tenant = await newTenant();
  const db = connect(tenant);
  await db.exec("CREATE TABLE t(a)");
  return { tenant, db };
}

const column = async (db: Connection) => ((await db.all("SELECT a FROM t")) as { a: unknown }[]).map((row) => row.a);

async function withFetch(other: typeof fetch, run: () => Promise<unknown>) {
  globalThis.fetch = other;
  try {
    await run();
  } finally {
    globalThis.fetch = plainFetch;
  }
}

const badGateway = () => Promise.resolve(new Response("", { status: 502 }));

async function refusesUntilRollback(db: Connection) {
  await assert.rejects(db.run("INSERT INTO t VALUES (5)"), dropped);
  assert.equal(db.inTransaction, true);
  await assert.rejects(db.exec("INSERT INTO t VALUES (5)"), dropped);
  await assert.rejects(db.exec("COMMIT"), dropped);
  await db.exec("ROLLBACK");
  assert.equal(db.inTransaction, false);
}

test("nothing of a transaction commits after its baton is dropped", async () => {
  const { db } = await start();
  const drops = [
    () => db.exec(endless, briefly),
    () => db.get(endless, briefly),
    () => withFetch(badGateway, () => db.run("SELECT 1")),
    () => db.exec("SELECT 1", { requestHeaders: { Padding: "x".repeat(9000) } }),
  ];
  for (const [i, drop] of drops.entries()) {
    await (i % 2 ? db.run("BEGIN") : db.exec("BEGIN"));
    await db.run("INSERT INTO t VALUES (-5)");
    await assert.rejects(drop());
    await refusesUntilRollback(db);
    await db.run("INSERT INTO t VALUES (0)");
  }
  assert.deepEqual(await column(db), [0, 0, 0, 0]);
});

test("nor after a long answer, or with a long request", async () => {
  const { db } = await start();
  const long = (rows: number) => `SELECT hex(zeroblob(500)) FROM generate_series(1, ${String(rows)})`;
  for (const rows of [5, 100, 3000]) {
    for (const begin of ["BEGIN", "BEGIN IMMEDIATE"]) {
      await db.exec(begin);
      await db.batch([long(rows)]);
      assert.equal((await db.all(long(rows))).length, rows);
      await assert.rejects(withFetch(badGateway, () => db.run("SELECT 1")));
      await assert.rejects(db.run("INSERT INTO t VALUES (?)", "x".repeat(rows * 200)), dropped);
      await refusesUntilRollback(db);
    }
  }
  assert.deepEqual(await column(db), []);
});

test("db.transaction recovers by itself", async () => {
  const { db } = await start();
  // eslint-disable-next-line @typescript-eslint/no-deprecated -- it alone goes on with the same connection
  const book = db.transaction(async (between: string) => {
    await db.run("INSERT INTO t VALUES (-5)");
    await db.exec(between, briefly).catch(() => undefined);
    await db.run("INSERT INTO t VALUES (5)");
  }) as (between: string) => Promise<void>;
  await assert.rejects(book(endless), dropped);
  await book("SELECT 1");
  assert.deepEqual(await column(db), [-5, 5]);
});

test("a COMMIT whose answer is lost is not called rolled back", async () => {
  const { db } = await start();
  await db.exec("BEGIN; INSERT INTO t VALUES (1)");
  await assert.rejects(withFetch((input, init) => plainFetch(input, init).then(badGateway), () => db.exec("COMMIT")));
  await assert.rejects(db.run("SELECT 1"), (error: Error) => !error.message.includes("rolled back"));
  await refusesUntilRollback(db);
  assert.deepEqual(await column(db), [1]);
});

test("a COMMIT that arrives after the ROLLBACK does nothing", async () => {
  const { db } = await start();
  let deliver: () => Promise<Response> = badGateway;
  const delay: typeof fetch = (input, init) => {
    deliver = () => plainFetch(input, init);
    return badGateway();
  };
  await db.exec("BEGIN; INSERT INTO t VALUES (1)");
  await assert.rejects(withFetch(delay, () => db.exec("COMMIT")));
  await db.exec("ROLLBACK");
  assert.match(await (await deliver()).text(), /STREAM_EXPIRED/);
  assert.deepEqual(await column(db), []);
});

test("retryingFetch keeps a transaction's URL with the application's", async () => {
  const { tenant, db } = await start();
  const retrying = retryingFetch();
  const checked: typeof fetch = (input, init) => {
    assert.ok(new Request(input).url.startsWith(tenant.url));
    return retrying(input, init);
  };
  await withFetch(checked, async () => {
    for (let i = 0; i < 3; i++) {
      await db.exec("BEGIN; INSERT INTO t VALUES (-5)");
      await assert.rejects(db.exec(endless, briefly));
      await refusesUntilRollback(db);
    }
    assert.deepEqual(await column(db), []);
  });
});
