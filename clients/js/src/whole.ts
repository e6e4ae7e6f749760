import type { Fields } from "./transport.js";

const utf8 = new TextDecoder();

interface Status {
  status: number;
  statusText: string;
}

/** Node's types declare a response's getters and methods as fields, which no subclass could replace. */
const BareResponse: new (body: null, init: ResponseInit) => Pick<Response, "ok" | "status" | "statusText" | "type" | "url" | "redirected"> = Response;

/** A `Response` whose body has arrived. Its status, text and JSON cost little. It makes headers and a stream only for those who ask. */
export class WholeResponse extends BareResponse implements Response {
  readonly #fields: Fields;
  readonly #body: Uint8Array;
  #real: Response | undefined;

  constructor(status: Status, fields: Fields, body: Uint8Array) {
    super(null, status);
    this.#fields = fields;
    this.#body = body;
  }

  get #response(): Response {
    const { status, statusText } = this;
    return (this.#real ??= new Response(this.#body.length ? this.#body : null, { status, statusText, headers: this.#fields }));
  }

  text(): Promise<string> {
    return Promise.resolve(utf8.decode(this.#body));
  }
  async json(): Promise<unknown> {
    return JSON.parse(await this.text());
  }
  clone(): Response {
    // eslint-disable-next-line @typescript-eslint/no-unsafe-class-instance-assignment -- it does extend Response
    return new WholeResponse({ status: this.status, statusText: this.statusText }, this.#fields, this.#body);
  }

  get headers() {
    return this.#response.headers;
  }
  get body() {
    return this.#response.body;
  }
  get bodyUsed() {
    return this.#response.bodyUsed;
  }
  arrayBuffer() {
    return this.#response.arrayBuffer();
  }
  async bytes() {
    return new Uint8Array(await this.arrayBuffer());
  }
  blob() {
    return this.#response.blob();
  }
  formData(): Promise<never> {
    return Promise.reject(new TypeError("an answer to SQL is not a form"));
  }
}
