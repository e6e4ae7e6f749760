// PostgreSQL, through pg alone and through Drizzle.

import { and, eq, sql } from "drizzle-orm";
import { type NodePgQueryResultHKT, drizzle } from "drizzle-orm/node-postgres";
import { type PgDatabase, bigint, integer, pgTable, text } from "drizzle-orm/pg-core";
import pg from "pg";

import type { Books, Statements } from "./books.js";

export async function connect(url: string): Promise<pg.Client> {
  const client = new pg.Client(url);
  await client.connect();
  return client;
}

/** Its statements are prepared, since each has a name. */
export function plain(client: pg.Client, tenant: number): Books {
  const run = async (name: string, text: string, ...values: (string | number)[]) =>
    (await client.query<unknown[]>({ name, text, values: [tenant, ...values], rowMode: "array" })).rows[0]?.[0];
  const statements: Statements = {
    balance: (account) => run("balance", "SELECT balance FROM accounts WHERE tenant = $1 AND id = $2", account),
    addEntry: (p) => run("entry", "INSERT INTO entries(tenant, ref, posted_at, memo) VALUES ($1, $2, $3, $4) RETURNING id", p.ref, p.postedAt, p.memo),
    addLines: (entry, p) =>
      run("lines", "INSERT INTO lines(tenant, entry_id, account_id, amount) VALUES ($1, $2, $3, $4), ($1, $2, $5, $6)", entry, p.debit, p.amount, p.credit, -p.amount),
    addToBalance: (account, amount) => run("add", "UPDATE accounts SET balance = balance + $2 WHERE tenant = $1 AND id = $3", amount, account),
  };
  return {
    ...statements,
    async transaction(run) {
      await client.query("BEGIN");
      await run(statements);
      await client.query("COMMIT");
    },
  };
}

const number = { mode: "number" } as const;
const accounts = pgTable("accounts", { tenant: integer(), id: integer(), balance: bigint(number) });
const entries = pgTable("entries", { tenant: integer(), id: bigint(number), ref: text(), postedAt: bigint("posted_at", number), memo: text() });
const lines = pgTable("lines", { tenant: integer(), entry: bigint("entry_id", number), account: integer("account_id"), amount: bigint(number) });

export function withDrizzle(client: pg.Client, tenant: number): Books {
  const isAccount = (id: number) => and(eq(accounts.tenant, tenant), eq(accounts.id, id));
  const statements = (db: PgDatabase<NodePgQueryResultHKT>): Statements => ({
    balance: async (account) => (await db.select({ balance: accounts.balance }).from(accounts).where(isAccount(account)))[0]?.balance,
    addEntry: async (p) => (await db.insert(entries).values({ tenant, ...p }).returning({ id: entries.id }))[0]?.id,
    addLines: (entry, p) =>
      db.insert(lines).values([
        { tenant, entry, account: p.debit, amount: p.amount },
        { tenant, entry, account: p.credit, amount: -p.amount },
      ]),
    addToBalance: (account, amount) => db.update(accounts).set({ balance: sql`${accounts.balance} + ${amount}` }).where(isAccount(account)),
  });
  const db = drizzle(client);
  return { ...statements(db), transaction: (run) => db.transaction((tx) => run(statements(tx))) };
}
