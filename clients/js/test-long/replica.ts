// One embedded replica, which e2e/replicas_test.go drives. Each line of input is a call, and gets a line on descriptor 3, since libSQL logs to the output.
import { writeSync } from "node:fs";
import { createInterface } from "node:readline";
import { createClient } from "@libsql/client";
import { connect } from "@tursodatabase/sync";

interface Options {
  client: "libsql" | "turso";
  path: string;
  url: string;
  authToken: string;
  more: object;
}

interface Replica {
  sync: () => Promise<unknown>;
  push: () => Promise<unknown>;
  exec: (sql: string) => Promise<unknown>;
  /** Runs statements that are separated by semicolons, one by one. */
  transaction: (script: string) => Promise<unknown>;
  query: (sql: string) => Promise<object[]>;
  close: () => unknown;
}

function libsql({ path, url, authToken, more }: Options): Replica {
  const db = createClient({ url: `file:${path}`, syncUrl: url, authToken, ...more });
  return {
    sync: () => db.sync(),
    push: () => db.sync(),
    exec: (sql) => db.execute(sql),
    transaction: async (script) => {
      const tx = await db.transaction("write");
      try {
        for (const sql of script.split(";")) await tx.execute(sql);
        await tx.commit();
      } finally {
        tx.close();
      }
    },
    query: async (sql) => (await db.execute(sql)).rows,
    close: () => {
      db.close();
    },
  };
}

async function turso({ path, url, authToken, more }: Options): Promise<Replica> {
  const db = await connect({ path, url, authToken, remoteWritesExperimental: true, ...more });
  return {
    sync: () => db.pull(),
    push: () => db.push(),
    exec: (sql) => db.exec(sql),
    transaction: async (script) => {
      await db.exec("BEGIN IMMEDIATE");
      try {
        const [first = "", ...rest] = script.split(";");
        await db.exec(first);
        await db.batch(rest); // which it keeps in its own file
      } catch (error) {
        await db.exec("ROLLBACK");
        throw error;
      }
      await db.exec("COMMIT");
    },
    query: async (sql) => ((await db.prepare(sql)) as { all: () => Promise<object[]> }).all(),
    close: () => db.close(),
  };
}

let replica: Replica | undefined;

async function serve(verb: keyof Replica | "open", argument: string): Promise<string> {
  if (verb === "open") {
    const options = JSON.parse(argument) as Options;
    replica = await { libsql, turso }[options.client](options);
    return "";
  }
  if (!replica) throw new Error("no replica is open");
  if (verb === "query") return (await replica.query(argument)).map((row) => Object.values(row).join("|")).join(" ");
  await replica[verb](argument);
  return "";
}

for await (const line of createInterface({ input: process.stdin })) {
  const call = JSON.parse(line) as Parameters<typeof serve>;
  const answer = await serve(...call).catch((error: unknown) => `failed: ${String(error)}`);
  writeSync(3, `${JSON.stringify(answer)}\n`);
}
