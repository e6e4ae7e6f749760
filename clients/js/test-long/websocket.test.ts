import assert from "node:assert/strict";
import { test } from "node:test";
import { createClient, LibsqlError } from "@libsql/client";
import { newTenant, socketUrl } from "../test/cluster.js";

test("one socket outlives moves, a pause and a kill, and applies each write once", async () => {
  const tenant = await newTenant();
  const db = createClient({ url: socketUrl(tenant), authToken: tenant.authToken });
  await db.execute("CREATE TABLE t(a)");
  const insert = (a: number) => ({ sql: "INSERT INTO t VALUES (?)", args: [a] });
  const acknowledged: number[] = [];
  const over = new AbortController();
  let last = 0;

  async function transact(a: number): Promise<number[]> {
    const tx = await db.transaction("write");
    try {
      await tx.execute(insert(a));
      await tx.execute(insert(-a));
      await tx.commit();
      return [a, -a];
    } catch (error) {
      if (error instanceof LibsqlError && error.code === "STREAM_EXPIRED") return [];
      throw error;
    } finally {
      tx.close();
    }
  }
  const writes = [
    transact,
    transact,
    (a: number) => db.execute(insert(a)).then(() => [a]),
    (a: number) => db.batch([insert(a), insert(-a)], "write").then(() => [a, -a]),
  ];
  async function disturb(): Promise<void> {
    await tenant.moveAndBack();
    await tenant.pauseWriter();
    await tenant.moveAndBack();
    await tenant.killWriter();
  }
  try {
    await Promise.all([
      disturb().finally(() => {
        over.abort();
      }),
      ...writes.map(async (write) => {
        while (!over.signal.aborted) acknowledged.push(...(await write(++last)));
      }),
    ]);
    const stored = (await db.execute("SELECT a FROM t ORDER BY a")).rows.map((row) => row[0]);
    assert.deepEqual(stored, acknowledged.sort((a, b) => a - b));
    assert.ok(stored.length > writes.length);
  } finally {
    db.close();
  }
});
