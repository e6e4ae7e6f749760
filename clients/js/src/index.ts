export { retryingFetch, type RetryOptions } from "./retry.js";
export * from "./changes.js";
export * from "./notices.js";
export * from "./transaction.js";
