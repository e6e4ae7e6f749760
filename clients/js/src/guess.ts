/** Guesses at what a request is for, which choose its way. Any worker can pass any request on, so a wrong one costs only time. */

const largest = 32 << 10;
const decoder = new TextDecoder();
const closes = '{"type":"close"}]}';
const lent = /^\{(?:"retries":true,)?"baton":"\+\.?@/;
const inTransaction = /^\{(?:"retries":true,)?"baton":"\+/;
const hasTurn = /^\{(?:"retries":true,)?"baton":"\+[^.]/;
const writes = /"sql":"\s*(?:insert|update|delete|replace)/i;
const begins = /"sql":"\s*(?:begin(?!\s+(?:concurrent|transaction\s+readonly))|savepoint)/i;
const commits = /"sql":"\s*(?:commit|end)/i;

/** Says whether a request most likely begins a transaction that may write, or continues one that a standby has borrowed. */
export function partOf(body: Uint8Array): "begins" | "lent" | undefined {
  const start = decoder.decode(body.subarray(0, 32));
  if (inTransaction.test(start)) return lent.test(start) ? "lent" : undefined;
  if (body.length > largest || decoder.decode(body.subarray(-closes.length)) === closes) return undefined;
  const text = decoder.decode(body);
  return begins.test(text) && !commits.test(text) ? "begins" : undefined;
}

/** Says whether a request's answer will most likely need no standby's word: it commits a change, or its transaction has a read lease. */
export function provesItself(body: Uint8Array): boolean {
  const start = decoder.decode(body.subarray(0, 256));
  return hasTurn.test(start) || writes.test(start);
}

/** Says whether one round trip is so much shorter than another that the two end in different zones. */
export const isNearer = (ms: number, thanMs: number) => thanMs - ms > Math.max(0.5, ms / 2);
