// Sends one of `paddock bench app`'s loads with real clients, flat out. It reads a Job from its input, and
// writes three lines of JSON: one as it begins to measure, one as it stops, and an Outcome. A wrong answer
// or an error ends it.

import { json } from "node:stream/consumers";
import { setTimeout } from "node:timers/promises";

import { retryingFetch } from "../js/src/index.js";
import { type Address, type Books, type Statements, accounts, posting } from "./books.js";
import * as libsql from "./libsql.js";
import * as postgres from "./postgres.js";

interface Job {
  client: "node" | "ws" | "fetch" | "drizzle";
  work: "point" | "orm";
  warmupS: number;
  measureS: number;
  callers: Caller[];
}

/** A loop with a tenant to itself, so that it knows every balance. */
interface Caller extends Address {
  firstRef: string; // its last ten digits count up
  balances: number[];
}

interface Outcome {
  cpuUs: number; // of this process, while it measured
  requests: number; // likewise
  waitsMs: number[]; // likewise
  postings: number[]; // that each caller committed, in all
}

const job = (await json(process.stdin)) as Job;
const fetch = job.client === "fetch" ? retryingFetch({ proxyToken: job.callers[0]?.proxyToken }) : undefined;
const onPostgres = (address: Address) => address.url.startsWith("postgres:");

async function open(address: Address): Promise<Books> {
  const kind = job.client === "drizzle" ? "withDrizzle" : "plain";
  const url = job.client === "ws" ? address.url.replace(/^http/, "ws") : address.url;
  return onPostgres(address) ? postgres[kind](await postgres.connect(url), address.tenant) : libsql[kind](libsql.connect({ ...address, url }, fetch));
}

async function checkBalance(db: Statements, caller: Caller, account: number): Promise<void> {
  const [got, want] = [await db.balance(account), caller.balances[account - 1]];
  if (got === null || Number(got) !== want) {
    throw new Error(`WRONG_ANSWER: account ${String(account)} of tenant ${String(caller.tenant)} has ${String(got)}, and not ${String(want)}`);
  }
}

/** Commits the caller's nth posting in seven round trips, or eight with pg, which sends BEGIN alone. */
async function post(books: Books, caller: Caller, n: number): Promise<void> {
  const p = posting(caller.firstRef.slice(0, -10) + String(Number(caller.firstRef.slice(-10)) + n).padStart(10, "0"));
  await books.transaction(async (tx) => {
    await checkBalance(tx, caller, p.debit);
    await tx.addLines(Number(await tx.addEntry(p)), p);
    for (const [account, amount] of [[p.debit, p.amount], [p.credit, -p.amount]] as const) {
      await tx.addToBalance(account, amount);
      caller.balances[account - 1] = Number(caller.balances[account - 1]) + amount;
    }
    await checkBalance(tx, caller, p.credit);
  });
}

const outcome: Outcome = { cpuUs: 0, requests: 0, waitsMs: [], postings: [] };
let phase: "warm-up" | "measuring" | "over" = "warm-up";

/** Returns how many postings it committed. */
async function loop(caller: Caller): Promise<number> {
  const books = await open(caller);
  const requests = job.work === "point" ? 1 : 7 + Number(onPostgres(caller));
  let postings = 0;
  while (phase !== "over") {
    const start = performance.now();
    await (job.work === "point" ? checkBalance(books, caller, 1 + Math.floor(Math.random() * accounts)) : post(books, caller, postings++));
    if (phase === "measuring") {
      outcome.waitsMs.push(performance.now() - start);
      outcome.requests += requests;
    }
  }
  return postings;
}

async function keepTime(): Promise<void> {
  await setTimeout(job.warmupS * 1000);
  console.log(JSON.stringify((phase = "measuring")));
  const before = process.cpuUsage();
  await setTimeout(job.measureS * 1000);
  const used = process.cpuUsage(before);
  console.log(JSON.stringify((phase = "over")));
  outcome.cpuUs = used.user + used.system;
}

[outcome.postings] = await Promise.all([Promise.all(job.callers.map(loop)), keepTime()]);
process.stdout.write(JSON.stringify(outcome) + "\n", () => process.exit()); // the clients would keep it alive
