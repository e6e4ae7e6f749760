/** Headers, by their names in lower case. */
export type Fields = Record<string, string>;

/** One HTTP request. */
export interface Send {
  method: "POST" | "HEAD";
  origin: string;
  path: string;
  headers?: Fields;
  body?: Uint8Array<ArrayBuffer>;
}

/** An answer that has been read whole, so that one that is cut short is a failure. */
export interface Answer {
  response: Response;
  /** Reads a header by its name in lower case, without making the response's `Headers`. */
  header(name: string): string | null;
  /** The tenant's, if the worker trusts this client, and it didn't know them. */
  standbys?: Standby[];
}

export interface Standby {
  url: string;
  replica?: bigint;
}

/** A send that is under way. */
export interface Exchange {
  answer: Promise<Answer>;
  abort(reason: Error): void;
}

/** Sends once, and follows no redirect. It calls `progress` whenever a part of the answer comes. */
export type Transport = (send: Send, progress: () => void) => Exchange;

/** Returns a transport that sends with a `fetch`. */
export function over(send: typeof fetch): Transport {
  return ({ origin, path, ...init }, progress) => {
    const controller = new AbortController();
    const answer = async (): Promise<Answer> => {
      const response = await readWhole(await send(origin + path, { ...init, signal: controller.signal, redirect: "manual" }), progress);
      return { response, header: (name) => response.headers.get(name) };
    };
    return { answer: answer(), abort: controller.abort.bind(controller) };
  };
}

async function readWhole(response: Response, progress: () => void): Promise<Response> {
  const body: unknown = response.body;
  if (body === null) return response;
  // The answers of node-fetch and its like have no such stream.
  if (!(body instanceof ReadableStream)) return new Response(await response.arrayBuffer(), response);
  const reader = (body as ReadableStream<Uint8Array<ArrayBuffer>>).getReader();
  const parts = [];
  for (;;) {
    progress();
    const part = await reader.read();
    if (part.done) return new Response(new Blob(parts), response);
    parts.push(part.value);
  }
}
