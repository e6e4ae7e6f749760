import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { createClient } from "@libsql/client";
import { connect } from "@tursodatabase/serverless";
import { sql } from "drizzle-orm";
import { drizzle } from "drizzle-orm/libsql";
import { newTenant, socketUrl, type Tenant } from "./cluster.js";

// e2e/loan_test.go runs each of these through a proxy, and checks that a standby has answered some of its statements.

const [read, write] = ["SELECT count(*) FROM t", "INSERT INTO t VALUES (1)"];

async function withLibsql(url: string, { authToken }: Tenant, mode: "write" | "deferred"): Promise<void> {
  const db = createClient({ url, authToken });
  const tx = await db.transaction(mode);
  for (const statement of [read, write, write, read]) await tx.execute(statement);
  await tx.commit();
  db.close();
}

const clients: Record<string, (tenant: Tenant) => Promise<void>> = {
  http: (tenant) => withLibsql(tenant.url, tenant, "write"),
  deferred: (tenant) => withLibsql(tenant.url, tenant, "deferred"), // as Prisma begins
  websocket: (tenant) => withLibsql(socketUrl(tenant), tenant, "write"),
  drizzle: ({ url, authToken }) =>
    drizzle({ connection: { url, authToken } }).transaction(async (tx) => {
      await tx.run(sql.raw(read));
      await tx.transaction((nested) => nested.run(sql.raw(write)));
      await tx.run(sql.raw(write));
    }),
  serverless: async (tenant) => {
    const db = connect(tenant);
    for (const statement of ["BEGIN IMMEDIATE", read, write, write, "COMMIT"]) await db.run(statement);
    await db.close();
  },
};

for (const [name, transact] of Object.entries(clients)) {
  test(`${name} commits`, async () => {
    const tenant = await newTenant();
    const db = createClient(tenant);
    await db.execute("CREATE TABLE t(n)");
    for (let i = 0; i < 12; i++) {
      await transact(tenant);
      await sleep(60); // for a standby to get the pages
    }
    assert.equal((await db.execute(read)).rows[0]?.[0], 24);
    db.close();
  });
}
