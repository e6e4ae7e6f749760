import assert from "node:assert/strict";
import { test } from "node:test";
import { eq } from "drizzle-orm";
import { drizzle } from "drizzle-orm/libsql";
import { migrate } from "drizzle-orm/libsql/migrator";
import { integer, sqliteTable, text } from "drizzle-orm/sqlite-core";
import { newTenant } from "./cluster.js";

const customers = sqliteTable("customers", { id: integer().primaryKey(), name: text().notNull() });
const invoices = sqliteTable("invoices", { customer: integer().notNull(), cents: integer().notNull() });

async function start() {
  const tenant = await newTenant();
  const db = drizzle({ connection: { url: tenant.url, authToken: tenant.authToken } });
  await migrate(db, { migrationsFolder: "test/migrations" });
  return { tenant, db };
}

test("migrations run once, and rebuild a table without losing its children", async () => {
  const { db } = await start();
  await migrate(db, { migrationsFolder: "test/migrations" });
  assert.deepEqual(await db.select().from(invoices), [{ customer: 1, cents: 100 }]);
  await db.delete(customers);
  assert.deepEqual(await db.select().from(invoices), []);
});

test("nested transactions", async () => {
  const { db } = await start();
  await db.transaction(async (tx) => {
    await tx.insert(customers).values({ name: "kept" });
    await assert.rejects(
      tx.transaction(async (inner) => {
        await inner.insert(customers).values({ name: "undone" });
        inner.rollback();
      }),
    );
  });
  assert.deepEqual(await db.select({ name: customers.name }).from(customers), [{ name: "first" }, { name: "kept" }]);
});

test("the writer dies in a transaction", async () => {
  const { tenant, db } = await start();
  const transaction = db.transaction(async (tx) => {
    await tx.insert(customers).values({ id: 2, name: "first half" });
    await tenant.killWriter();
    await tx.insert(invoices).values({ customer: 1, cents: 5 });
  });
  await assert.rejects(transaction, (error: Error) => /STREAM_EXPIRED/.test(String(error.cause)));
  assert.deepEqual([await db.$count(customers), await db.$count(invoices)], [1, 1]);
});

test("transactions run side by side on a concurrent tenant", async () => {
  const { tenant, db } = await start();
  await tenant.makeConcurrent();

  // Each inner transaction commits while the outer one is open.
  const bill = (cents: number, meanwhile?: () => Promise<void>): Promise<void> =>
    db.transaction(async (tx) => {
      const { id } = await tx.insert(customers).values({ name: String(cents) }).returning().get();
      await meanwhile?.();
      await tx.transaction(async (nested) => {
        await nested.insert(invoices).values({ customer: id, cents });
      });
    });
  await bill(7, () => bill(8));
  const bills = db.select({ name: customers.name, cents: invoices.cents }).from(invoices).innerJoin(customers, eq(customers.id, invoices.customer));
  assert.deepEqual(await bills.orderBy(customers.id), [
    { name: "first", cents: 100 },
    { name: "7", cents: 7 },
    { name: "8", cents: 8 },
  ]);

  const overtaken = db.transaction(async (tx) => {
    await tx.insert(invoices).values({ customer: 1, cents: await tx.$count(invoices) });
    await bill(9);
  });
  await assert.rejects(overtaken, /SQLITE_BUSY.*conflicts/);
  assert.equal(await db.$count(invoices), 4);
});
