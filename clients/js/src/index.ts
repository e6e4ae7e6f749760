// The package as it is in Node.js.

import { dispatch } from "./dispatch.js";
import { retryingFetch as portable, type RetryOptions } from "./retry.js";

export type { RetryOptions };
export * from "./changes.js";
export * from "./notices.js";
export * from "./transaction.js";

/**
 * Returns a `fetch` that gives each SQL request an idempotency key, and sends it to the tenant's
 * writer, or else through other workers, until it is answered.
 * Paddock applies it at most once. Other requests pass through.
 *
 * If it gives up, the answer is a 503 or a 4xx only if no send can have applied, and otherwise a 504
 * with the code `OUTCOME_UNKNOWN`.
 */
export function retryingFetch(options: RetryOptions = {}): typeof fetch {
  return portable(options, options.fetch ? undefined : dispatch);
}
