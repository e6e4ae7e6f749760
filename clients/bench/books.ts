// What every client does with one tenant's ledger.

import xxhash from "xxhash-wasm";

const hasher = await xxhash();

export const accounts = 50;

/** How a caller reaches its tenant. */
export interface Address {
  url: string; // postgres:// or http://
  token: string; // for Paddock
  proxyToken?: string; // likewise, if the URL is a worker's
  tenant: number; // for PostgreSQL, where tenants share tables
}

export interface Posting {
  ref: string;
  memo: string;
  postedAt: number;
  debit: number;
  credit: number;
  amount: number;
}

/** Makes the posting that internal/lab/ledger makes of the same ref, so that its audit applies. */
export function posting(ref: string): Posting {
  const hash = hasher.h64(ref);
  const [half, count] = [hash >> 1n, BigInt(accounts)];
  const from = Number(half % count);
  const to = (from + 1 + Number((half >> 8n) % (count - 1n))) % accounts;
  const amount = 1 + Number((half >> 24n) % 99_999n);
  return {
    ref,
    memo: `Invoice ${(hash % 100_000_000n).toString().padStart(8, "0")}, paid by bank transfer ${hash.toString(16).padStart(16, "0")} EUR`,
    postedAt: Math.floor(Date.now() / 1000),
    debit: Math.min(from, to) + 1,
    credit: Math.max(from, to) + 1,
    amount: from > to ? -amount : amount,
  };
}

/** Each of these is one statement. */
export interface Statements {
  balance(account: number): Promise<unknown>;
  /** Returns the entry's id. */
  addEntry(p: Posting): Promise<unknown>;
  addLines(entry: number, p: Posting): Promise<unknown>;
  addToBalance(account: number, amount: number): Promise<unknown>;
}

export interface Books extends Statements {
  transaction(run: (tx: Statements) => Promise<void>): Promise<void>;
}
