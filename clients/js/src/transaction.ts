import { type Client, clientErrorOfPrisma, type Database, type KyselyOrm, type Orm, type PrismaOrm, runOnce } from "./orms.js";

export type { Client, KyselyOrm, Orm, PrismaOrm };

/** Options of {@link transaction}. */
export interface TransactionOptions {
  /** When to stop starting again, and throw the last error. The default is 30 s. */
  giveUpAfterMs?: number;
}

/**
 * Runs `work` in a transaction, commits it, and returns its result. After a conflict, or if the transaction is lost
 * before its `COMMIT`, it starts again. So `work` may run several times, and should act only through `tx`.
 * It commits at most once. It never starts again once `work` has sent a `COMMIT` or a `ROLLBACK` of its own.
 */
export function transaction<Tx, T>(db: Client<Tx>, work: (tx: Tx) => Promise<T>, options?: TransactionOptions): Promise<T>;
/* eslint-disable @typescript-eslint/unified-signatures -- Tx can't be inferred from a union */
export function transaction<Tx, T>(db: KyselyOrm<Tx>, work: (tx: Tx) => Promise<T>, options?: TransactionOptions): Promise<T>;
export function transaction<Tx, T>(db: PrismaOrm<Tx>, work: (tx: Tx) => Promise<T>, options?: TransactionOptions): Promise<T>;
export function transaction<Tx, T>(db: Orm<Tx>, work: (tx: Tx) => Promise<T>, options?: TransactionOptions): Promise<T>;
/* eslint-enable */
export async function transaction<Tx, T>(db: Database<Tx>, work: (tx: Tx) => Promise<T>, options: TransactionOptions = {}): Promise<T> {
  const nested = "rollback" in db; // in a transaction of Drizzle's, which only its own caller can start again
  const deadline = nested ? 0 : performance.now() + (options.giveUpAfterMs ?? 30_000);
  for (let pauseMs = 2; ; pauseMs = Math.min(2 * pauseMs, 500)) {
    const run = { committing: false, left: false };
    const see = (...statements: unknown[]) => {
      run.left ||= !run.committing && statements.some(mayEnd);
    };
    try {
      return (await runOnce(db, see, async (tx) => {
        const result = await work(tx);
        run.committing = true;
        return result;
      })) as T;
    } catch (error) {
      if (run.left || !mayRunAgain(error, run.committing) || performance.now() >= deadline) throw error;
    }
    await new Promise((resolve) => setTimeout(resolve, pauseMs * Math.random()));
  }
}

const quotesAndComments = /'[^']*'|"[^"]*"|`[^`]*`|\[[^\]]*]?|--[^\n]*|\/\*[^]*?(\*\/|$)/g;
/** The `END` of a trigger matches too, which only costs its transaction the retries. */
const ending = /(^|;)\s*(commit|end|rollback(?!\s+(transaction\s+)?to\b))\b/i;

/** Takes a statement in any of the client's forms. */
function mayEnd(statement: unknown): boolean {
  const sql: unknown = Array.isArray(statement) ? statement[0] : ((statement as { sql?: unknown } | undefined)?.sql ?? statement);
  return typeof sql === "string" && ending.test(sql.replace(quotesAndComments, " "));
}

/** How Paddock ends its reason for closing a socket, if it has answered all that it ran. */
const notRun = "Requests that got no answer were not run";
/** What the client makes of the last message of a stopping server, which has answered all that it ran. */
const stopping = "Received a duplicated hello response";
/** What Paddock says of every conflict. An embedded replica has a `SQLITE_BUSY` of its own, when it syncs after a `COMMIT` that has succeeded. */
const conflict = "run it again";
/** Why a socket may close, or fail to open, that a server's restart doesn't explain. */
const refusedSocket = /closed with code (?!100[16])|server response: (?!5|408|429)|certificate|ENOTFOUND/;
/** How Paddock blames a lost transaction on a refusal that the next run would meet too. */
const lasting = / was refused with (TOO_LARGE|CONFLICT): /;

/** Looks at an error's causes too, where ORMs put the client's. It reads no message of a statement, since those can quote the application's values. */
function mayRunAgain(error: unknown, committing: boolean): boolean {
  if (!(error instanceof Error)) return false;
  const code = "code" in error && error.code;
  if (code === "SQLITE_BUSY") return !committing || error.message.includes(conflict);
  if (code === "STREAM_EXPIRED") return !lasting.test(error.message) && !committing; // a gateway may have sent the COMMIT twice
  if (code === "HRANA_WEBSOCKET_ERROR") return error.message.endsWith(notRun) || (!committing && !refusedSocket.test(error.message));
  if (code === "HRANA_PROTO_ERROR") return error.message.endsWith(stopping);
  return mayRunAgain(clientErrorOfPrisma(error) ?? error.cause, committing);
}
