import { getGlobalDispatcher } from "undici";

import type { Answer, Transport } from "./transport.js";
import { WholeResponse } from "./whole.js";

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
    getGlobalDispatcher().dispatch(send, {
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
