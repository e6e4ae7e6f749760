// The package as it is everywhere but in Node.js: in browsers, Bun, Deno and edge runtimes.

export { retryingFetch, type RetryOptions } from "./retry.js";
export * from "./changes.js";
export * from "./notices.js";
export * from "./transaction.js";
