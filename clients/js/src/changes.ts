import { FeedError, type FeedOptions, type Position, read, type Value } from "./feed.js";

export { FeedError, type FeedOptions, type Position, type Value } from "./feed.js";

export type Row = Record<string, Value>;

interface OfRow {
  table: string;
  /** Absent if the table is `WITHOUT ROWID`. */
  rowid?: number | bigint;
}

interface OfSchema {
  kind: "table" | "index" | "view" | "trigger";
  name: string;
  table: string;
}

/** One event of a tenant's feed. */
export type Change =
  | { type: "begin"; txid: number; time?: string; snapshot?: boolean; restored_to?: number }
  | ({ type: "create" | "alter"; sql: string; columns?: string[]; key?: string[]; added?: Row } & OfSchema)
  | ({ type: "drop" } & OfSchema)
  | ({ type: "insert"; after: Row } & OfRow)
  | ({ type: "update"; before: Row; after: Row } & OfRow)
  | ({ type: "delete"; before: Row } & OfRow)
  | { type: "commit"; txid: number; cursor: string }
  | ({ txid: number } & Position);

/**
 * Yields a tenant's commits in order, each as a `begin`, its changes, and a `commit` with a cursor to keep.
 * It resumes by itself, and yields no event twice. Only a snapshot that is cut short starts again, with another `begin`.
 */
export function changes(options: FeedOptions): AsyncGenerator<Change, void> {
  const url = new URL(options.url);
  url.pathname = url.pathname.replace(/\/*$/, "/changes");
  let after = options.after ?? "";
  let inSnapshot = false;
  // A commit's events are the same each time that they are sent. These count those since the cursor.
  let yielded = 0;
  let received = 0;
  let began: string | undefined;
  return read<Change>(options, {
    resume() {
      received = 0;
      url.search = new URLSearchParams({ after }).toString();
      return url;
    },
    take(event) {
      if (event.type === "begin" && event.snapshot) [inSnapshot, yielded] = [true, 0];
      if (received === 0) {
        const time = event.type === "begin" ? event.time : undefined;
        if (yielded > 0 && time !== began) throw new FeedError("START_AFRESH", "the commit that was cut short is no longer in the tenant's history");
        began = time;
      }
      if (++received <= yielded) return "repeated";
      yielded++;
      if ("cursor" in event) [after, inSnapshot, yielded, received] = [event.cursor, false, 0, 0];
      return inSnapshot ? "new" : "progress";
    },
  });
}
