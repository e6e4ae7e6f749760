/** What `transaction` needs of a client from `@libsql/client`. */
export interface Client<Tx> {
  transaction(mode: "write"): Promise<Tx & { commit(): Promise<void>; close(): void }>;
  executeMultiple: unknown;
}

/** An ORM that runs a function in a transaction, as Drizzle does. */
export interface Orm<Tx> {
  transaction(work: (tx: Tx) => Promise<unknown>): Promise<unknown>;
}

/** What it needs of a `Kysely`. */
export interface KyselyOrm<Tx> {
  transaction(): { execute(work: (tx: Tx) => Promise<unknown>): Promise<unknown> };
  selectFrom: unknown;
}

/** What it needs of a `PrismaClient`. */
export interface PrismaOrm<Tx> {
  $transaction(work: (tx: Tx) => Promise<unknown>): Promise<unknown>;
}

export type Database<Tx> = Client<Tx> | KyselyOrm<Tx> | PrismaOrm<Tx> | Orm<Tx>;

/** Is called before a transaction is given the application's statements, as text or in any of the client's forms. */
type Watcher = (...statements: unknown[]) => void;

/** Runs `work` in one transaction of any of those, and commits that unless `work` fails. */
export async function runOnce<Tx>(db: Database<Tx>, see: Watcher, work: (tx: Tx) => Promise<unknown>): Promise<unknown> {
  if ("$transaction" in db) return db.$transaction((tx) => work(watchPrisma(tx, see)));
  if ("selectFrom" in db) return db.transaction().execute(async (tx) => work(await watchKysely(tx, see)));
  if (!("executeMultiple" in db)) return db.transaction((tx) => work(watchClient(tx, see)));
  const tx = await db.transaction("write");
  try {
    const result = await work(watchClient(tx, see));
    await tx.commit();
    return result;
  } finally {
    tx.close();
  }
}

type Method = (...args: unknown[]) => unknown;
type Methods = Partial<Record<string, Method>>;

function before(owner: Methods, name: string, hook: Method): void {
  const method = owner[name];
  if (!method) return;
  owner[name] = (...args) => {
    hook(...args);
    return method.apply(owner, args);
  };
}

/** Drizzle keeps the client's transaction in its session. */
function watchClient<Tx>(tx: Tx, see: Watcher): Tx {
  const own = (tx as { session?: { tx?: Methods } } | undefined)?.session?.tx ?? (tx as Methods | undefined) ?? {};
  for (const name of ["execute", "batch", "executeMultiple"]) {
    before(own, name, (statements) => {
      see(...[statements].flat());
    });
  }
  before(own, "commit", () => {
    see("COMMIT");
  });
  return tx;
}

/** All of Kysely's ways to run SQL meet at the transaction's connection, which is its own. */
async function watchKysely<Tx>(tx: Tx, see: Watcher): Promise<Tx> {
  const executor = (tx as { getExecutor(): { provideConnection(use: (connection: Methods) => Promise<void>): Promise<void> } }).getExecutor();
  await executor.provideConnection((connection) => {
    before(connection, "executeQuery", see);
    return Promise.resolve();
  });
  return tx;
}

/** Only Prisma's raw calls take SQL. Text comes as a string, a fragment, or a template whose values may be fragments. */
function watchPrisma<Tx>(tx: Tx, see: Watcher): Tx {
  return new Proxy(tx as Tx & object, {
    get(target, name) {
      const value: unknown = Reflect.get(target, name);
      if (typeof name !== "string" || !/^\$(execute|query)Raw/.test(name)) return value;
      return (text: unknown, ...values: unknown[]) => {
        const fragment = (i: number) => (values[i] as { sql?: string } | null | undefined)?.sql ?? "?";
        see(Array.isArray(text) ? (text as string[]).map((part, i) => (i ? fragment(i - 1) : "") + part).join("") : text);
        return (value as Method).call(target, text, ...values);
      };
    },
  });
}

/** Returns the client's error that one of Prisma's stands for, if any. Its adapter keeps only the message, which begins with the code. */
export function clientErrorOfPrisma(error: Error): Error | undefined {
  const adapters = (error as { meta?: { driverAdapterError?: Error } }).meta?.driverAdapterError ?? error;
  const message = (adapters.cause as { originalMessage?: unknown } | undefined)?.originalMessage;
  return typeof message === "string" ? Object.assign(new Error(message), { code: message.split(":")[0] }) : undefined;
}
