import { type FeedOptions, type Position, read } from "./feed.js";

/** One event of the feed of all tenants. */
export type Notice =
  | { type: "created" | "changed"; tenant: string; id: string; txid: number; restored_at?: number }
  | { type: "deleted"; tenant: string; id: string }
  | Position;

/**
 * Yields a notice for each tenant that is created, changed or deleted, and a `position` after each batch. Keep its cursor
 * once you have handled the notices before it. Notices may repeat, coalesce or come out of order, but none is missed.
 * A `part` such as `"2/8"` takes the second of eight shares of the tenants.
 */
export function changedTenants(options: FeedOptions & { part?: string }): AsyncGenerator<Notice, void> {
  const url = new URL(options.url);
  url.pathname = url.pathname.replace(/\/*$/, "/v1/changes");
  let cursor = options.after ?? "";
  return read<Notice>(options, {
    resume() {
      url.search = new URLSearchParams({ cursor, part: options.part ?? "" }).toString();
      return url;
    },
    take(event) {
      if (event.type !== "position") return "new";
      cursor = event.cursor;
      return "progress";
    },
  });
}
