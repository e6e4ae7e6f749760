import type { Answer, Fields, Transport } from "./transport.js";
import { WholeResponse } from "./whole.js";

const shared = globalThis as Record<symbol, RequestInit["dispatcher"]>;
const dispatcherKey = Symbol.for("undici.globalDispatcher.1"); // the number is the version of its interface

/** Returns the dispatcher that all copies of undici share, Node's own included. Other runtimes have none. */
export const nodesDispatcher = (): RequestInit["dispatcher"] => shared[dispatcherKey];

/** Takes each header's name, and then its value. */
export function fieldsOf(raw: (Buffer | string)[]): Fields {
  const fields = Object.create(null) as Partial<Fields>;
  for (let i = 0; i < raw.length; i += 2) {
    const [name, value] = [raw[i]?.toString("latin1").toLowerCase() ?? "", raw[i + 1]?.toString("latin1") ?? ""];
    fields[name] = fields[name] === undefined ? value : `${fields[name]}, ${value}`;
  }
  return fields as Fields;
}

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
    let head = { status: 0, statusText: "" };
    let fields: Fields = {};
    const parts: Buffer[] = [];
    nodesDispatcher()?.dispatch(send, {
      onConnect(cancel) {
        hangUp = cancel;
        if (aborted) cancel(aborted);
      },
      onHeaders(status, raw, _resume, statusText) {
        [head, fields] = [{ status, statusText }, fieldsOf(raw)];
        progress();
        return true;
      },
      onData(part) {
        parts.push(part);
        progress();
        return true;
      },
      onComplete() {
        const response = new WholeResponse(head, fields, Buffer.concat(parts));
        // eslint-disable-next-line @typescript-eslint/no-unsafe-class-instance-assignment -- it does extend Response
        resolve({ response, header: (name) => fields[name] ?? null });
      },
      onError: reject,
    });
  });
  return { answer, abort };
};
