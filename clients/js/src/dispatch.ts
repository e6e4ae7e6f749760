import type { Answer, Transport } from "./transport.js";
import { WholeResponse } from "./whole.js";

const shared = globalThis as Record<symbol, RequestInit["dispatcher"]>;
const dispatcherKey = Symbol.for("undici.globalDispatcher.1"); // the number is the version of its interface

/** Returns the dispatcher that all copies of undici share, Node's own included. Other runtimes have none. */
export const nodesDispatcher = (): RequestInit["dispatcher"] => shared[dispatcherKey];

/** Sends on the connections that Node's `fetch` uses, without the web streams and signals that take most of its time. */
export const dispatch: Transport = (send, progress) => {
  let abort!: (reason: Error) => void;
  const answer = new Promise<Answer>((resolve, reject) => {
    let aborted: Error | undefined;
    let hangUp: ((reason: Error) => void) | undefined;
    abort = (reason) => {
      aborted = reason;
      hangUp?.(reason);
      reject(reason); // it may still be connecting
    };
    let head = { status: 0, statusText: "", fields: [] as Buffer[] };
    const parts: Buffer[] = [];
    nodesDispatcher()?.dispatch(send, {
      onConnect(cancel) {
        hangUp = cancel;
        if (aborted) cancel(aborted);
      },
      onHeaders(status, fields, _resume, statusText) {
        head = { status, statusText, fields };
        progress();
        return true;
      },
      onData(part) {
        parts.push(part);
        progress();
        return true;
      },
      onComplete() {
        const response = new WholeResponse(head, Buffer.concat(parts));
        // eslint-disable-next-line @typescript-eslint/no-unsafe-class-instance-assignment -- it does extend Response
        resolve({ response, header: (name) => response.header(name) });
      },
      onError: reject,
    });
  });
  return { answer, abort };
};
