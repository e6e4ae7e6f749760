// What both change feeds share: reading events from any worker, and going on at another.

/** One of SQLite's values. An integer is a `bigint` only if a `number` can't hold it. */
export type Value = null | number | bigint | string | Uint8Array;

/** How to reach a feed, and where to start. */
export interface FeedOptions {
  /** A worker's or a proxy's URL. For a tenant's changes, it is the one that its SQL client has. */
  url: string;
  authToken: string;
  /** Other workers' URLs, for when that one doesn't answer. */
  workers?: string[];
  /** An earlier event's cursor, or `"now"`, or for a tenant's changes `"0"`. With none, the feed starts with all that there is. */
  after?: string;
  /** Wait for more until `signal` aborts. Otherwise the feed ends once it has caught up. */
  follow?: boolean;
  signal?: AbortSignal;
  /** How long to keep trying with no progress. The default is a minute. */
  giveUpAfterMs?: number;
  fetch?: typeof fetch;
}

/** A refusal. If the code is `START_AFRESH`, go on with no cursor. */
export class FeedError extends Error {
  constructor(readonly code: string, message: string) {
    super(`${code}: ${message}`);
  }
}

/** The feed has sent all that there is, unless it is `behind`. */
export interface Position {
  type: "position";
  cursor: string;
  behind?: boolean;
}

/** One reading of a feed. */
export interface Reading<Event> {
  /** Returns the URL of the next request. */
  resume(): URL;
  /** Says what an event is to the reader: one that it has had, one that it may have again, or progress. */
  take(event: Event): "repeated" | "new" | "progress";
}

/** Three of a feed's heartbeats. */
const silenceMs = 6000;

const passes = (error: unknown) => !(error instanceof FeedError) || error.code === "UNAVAILABLE" || error.code === "OVERLOADED";

/** Takes any URL that an SQL client does. */
function httpOrigin(url: string): string {
  const { protocol, host, searchParams } = new URL(url);
  if (!/^(https?|wss?|libsql):$/.test(protocol)) throw new FeedError("BAD_REQUEST", "a feed's URL must begin with http://, https://, ws://, wss:// or libsql://");
  const secure = protocol === "libsql:" ? searchParams.get("tls") !== "0" : ["https:", "wss:"].includes(protocol);
  return `${secure ? "https" : "http"}://${host}`;
}

export async function* read<Event extends { type: string }>(options: FeedOptions, reading: Reading<Event>): AsyncGenerator<Event, void> {
  const origins = [options.url, ...(options.workers ?? [])].map(httpOrigin);
  for (let tries = 0, failures = 0, stuckSince = 0; ; tries++) {
    try {
      const { pathname, search } = reading.resume();
      for await (const line of lines(`${origins[tries % origins.length] ?? ""}${pathname}${search}`, options)) {
        const event = parse(line) as Event & { code: string; message: string; behind?: boolean };
        if (event.type === "error") throw new FeedError(event.code, event.message);
        const kind = reading.take(event);
        if (kind === "progress") failures = 0;
        if (kind !== "repeated") yield event;
        if (event.type === "position" && !event.behind && !options.follow) return;
      }
      throw new Error("the feed was cut short");
    } catch (error) {
      options.signal?.throwIfAborted();
      if (failures++ === 0) stuckSince = performance.now();
      if (!passes(error) || performance.now() - stuckSince >= (options.giveUpAfterMs ?? 60_000)) throw error;
      await new Promise((resolve) => setTimeout(resolve, Math.min(10 * 2 ** failures, 1000) * (0.5 + Math.random())));
    }
  }
}

/** Yields the JSON of one answer's events. */
async function* lines(url: string, options: FeedOptions): AsyncGenerator<string, void> {
  const own = new AbortController();
  async function soon<T>(step: Promise<T>, ms: number): Promise<T> {
    const timer = setTimeout(own.abort.bind(own, new Error(`${url} has gone silent`)), ms);
    return step.finally(() => {
      clearTimeout(timer);
    });
  }
  try {
    const headers = { authorization: `Bearer ${options.authToken}`, accept: options.follow ? "text/event-stream" : "application/x-ndjson" };
    const signal = options.signal ? AbortSignal.any([own.signal, options.signal]) : own.signal;
    const response = await soon((options.fetch ?? fetch)(url, { headers, signal, redirect: "manual" }), 3 * silenceMs);
    if (!response.ok || !response.body) throw await soon(refusal(response), silenceMs);
    const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
    let rest = "";
    for (let part; !(part = await soon(reader.read(), silenceMs)).done; ) {
      const whole = part.value.split("\n");
      whole[0] = rest + (whole[0] ?? "");
      rest = whole.pop() ?? "";
      yield* whole.map((line) => line.replace(/^(data:)? */, "")).filter((line) => line.startsWith("{"));
    }
  } finally {
    own.abort();
  }
}

async function refusal(response: Response): Promise<FeedError> {
  const body = (await response.json().catch(() => null)) as { code?: string; message?: string } | null;
  const gateways = response.status >= 500 || response.status === 408 || response.status === 429 ? "UNAVAILABLE" : "BAD_REQUEST";
  return new FeedError(body?.code ?? gateways, body?.message ?? `${response.url} answered ${String(response.status)}`);
}

/** Is `JSON.parse`, but keeps large integers and decodes blobs. */
function parse(line: string): unknown {
  const exact = /\d{16}/.test(line) ? markIntegers(line) : line;
  const event = JSON.parse(exact) as Partial<Record<string, Record<string, unknown>>>;
  for (const row of [event.before, event.after, event.added]) {
    if (row) for (const [name, value] of Object.entries(row)) row[name] = decode(value);
  }
  return "rowid" in event ? { ...event, rowid: decode(event.rowid) } : event;
}

function markIntegers(line: string): string {
  let quoted = false;
  return line.replace(/\\.|"|(?<=:)-?\d{16,}(?=[,}])/g, (token) => {
    if (token === '"') quoted = !quoted;
    return quoted || token === '"' || Number.isSafeInteger(Number(token)) ? token : `{"integer":"${token}"}`;
  });
}

function decode(value: unknown): unknown {
  if (typeof value !== "object" || value === null) return value;
  const { integer, base64 = "" } = value as { integer?: string; base64?: string };
  return integer ? BigInt(integer) : Uint8Array.from(atob(base64), (c) => c.charCodeAt(0));
}
