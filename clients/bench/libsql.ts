// Paddock, through @libsql/client alone and through Drizzle.

import { type Client, type Transaction, createClient } from "@libsql/client";
import { eq, sql } from "drizzle-orm";
import { drizzle } from "drizzle-orm/libsql";
import { type BaseSQLiteDatabase, integer, sqliteTable, text } from "drizzle-orm/sqlite-core";

import type { Address, Books, Statements } from "./books.js";

export function connect({ url, token }: Address, fetch?: typeof globalThis.fetch): Client {
  return createClient({ url, authToken: token, fetch });
}

export function plain(client: Client): Books {
  const statements = (db: Client | Transaction): Statements => {
    const run = async (sql: string, ...args: (string | number)[]) => (await db.execute({ sql, args })).rows[0]?.[0];
    return {
      balance: (account) => run("SELECT balance FROM accounts WHERE id = ?", account),
      addEntry: (p) => run("INSERT INTO entries(ref, posted_at, memo) VALUES (?, ?, ?) RETURNING id", p.ref, p.postedAt, p.memo),
      addLines: (entry, p) =>
        run("INSERT INTO lines(entry_id, account_id, amount) VALUES (?, ?, ?), (?, ?, ?)", entry, p.debit, p.amount, entry, p.credit, -p.amount),
      addToBalance: (account, amount) => run("UPDATE accounts SET balance = balance + ? WHERE id = ?", amount, account),
    };
  };
  return {
    ...statements(client),
    async transaction(run) {
      const tx = await client.transaction("write");
      await run(statements(tx));
      await tx.commit();
    },
  };
}

const accounts = sqliteTable("accounts", { id: integer().primaryKey(), balance: integer() });
const entries = sqliteTable("entries", { id: integer().primaryKey(), ref: text(), postedAt: integer("posted_at"), memo: text() });
const lines = sqliteTable("lines", { entry: integer("entry_id"), account: integer("account_id"), amount: integer() });

export function withDrizzle(client: Client): Books {
  const statements = (db: BaseSQLiteDatabase<"async", unknown>): Statements => ({
    balance: async (account) => (await db.select({ balance: accounts.balance }).from(accounts).where(eq(accounts.id, account)))[0]?.balance,
    addEntry: async (p) => (await db.insert(entries).values(p).returning({ id: entries.id }))[0]?.id,
    addLines: (entry, p) =>
      db.insert(lines).values([
        { entry, account: p.debit, amount: p.amount },
        { entry, account: p.credit, amount: -p.amount },
      ]),
    addToBalance: (account, amount) =>
      db.update(accounts).set({ balance: sql`${accounts.balance} + ${amount}` }).where(eq(accounts.id, account)),
  });
  const db = drizzle(client);
  return { ...statements(db), transaction: (run) => db.transaction((tx) => run(statements(tx))) };
}
