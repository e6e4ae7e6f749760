// Building blocks of the pages. Strings always become text nodes, never markup.
import { msUntil, refreshMs, Refusal, staleMs } from "./api.js";

/**
 * @typedef {Node | string} Child
 * @typedef {{root: HTMLElement, refresh: () => Promise<void>}} Page
 */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 * @param {Child[]} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function h(tag, properties = {}, ...children) {
  const element = document.createElement(tag);
  Object.assign(element, properties);
  element.append(...children);
  return element;
}

/**
 * Is `replaceChildren`, but changes the nodes that are there, so that a click, the focus, a selection and a scroll last.
 * @param {Element} parent
 * @param {Child[]} children
 */
export function show(parent, ...children) {
  const wanted = children.map((child) => (typeof child === "string" ? new Text(child) : child));
  const present = [...parent.childNodes];
  present.slice(wanted.length).forEach((node) => node.remove());
  wanted.forEach((node, i) => (present[i] ? change(present[i], node) : parent.append(node)));
}

/** @type {(node: ChildNode, wanted: Node) => void} */
function change(node, wanted) {
  if (node.nodeName !== wanted.nodeName) {
    node.replaceWith(wanted);
  } else if (node instanceof Text) {
    if (node.data !== wanted.nodeValue) node.data = wanted.nodeValue ?? "";
  } else {
    const [element, model] = /** @type {[HTMLElement, HTMLElement]} */ ([node, wanted]);
    for (const { name } of [...element.attributes]) if (!model.hasAttribute(name)) element.removeAttribute(name);
    for (const { name, value } of model.attributes) {
      if (name === "style") element.style.cssText = value; // the page's security policy forbids the attribute
      else if (element.getAttribute(name) !== value) element.setAttribute(name, value);
    }
    element.onclick = model.onclick;
    show(element, ...model.childNodes);
  }
}

/** @type {(title: string, ...children: Child[]) => HTMLElement} */
export const card = (title, ...children) => h("section", { className: "card" }, h("h2", {}, title), ...children);

/** @type {(label: string, value: Child, note?: string) => HTMLElement} */
export const tile = (label, value, note = "") =>
  h("div", { className: "card tile" }, h("h2", {}, label), h("strong", {}, value), h("small", {}, note));

/** The style sheet knows the tones of the API's states. @type {(state: string, tone?: string) => HTMLElement} */
export const badge = (state, tone = state) => h("span", { className: `badge ${tone}` }, state);

/** Puts spaces between those that aren't empty. @type {(...children: (Child | false | undefined)[]) => HTMLElement} */
export const spaced = (...children) => h("span", {}, ...children.flatMap((child) => (child ? [" ", child] : [])).slice(1));

/** Text of any length, in a cell. @type {(...children: Child[]) => HTMLElement} */
export const prose = (...children) => h("div", { className: "prose" }, ...children);

/** The API puts commands between backticks. @type {(text: string) => Child[]} */
export const withCommands = (text) => text.split("`").map((part, i) => (i % 2 ? h("code", {}, part) : part));

/** @type {(text: string) => HTMLElement} */
export const hint = (text) => h("p", { className: "hint" }, text);

/** @type {(text: string) => HTMLElement} */
export const caution = (text) => h("p", { className: "caution" }, text);

/** Says why something isn't shown. @param {Error} error */
export function whyNot(error) {
  const lacksScope = error instanceof Refusal && error.status === 403;
  return lacksScope ? hint(`Your token can't read this: ${error.message}.`) : caution(`This isn't known just now: ${error.message}`);
}

/** A card for an answer, or for why there is none. @type {<T>(title: string, answer: T | Refusal, draw: (answer: T) => Child[]) => HTMLElement} */
export const cardOf = (title, answer, draw) => card(title, ...(answer instanceof Refusal ? [whyNot(answer)] : draw(answer)));

/**
 * Returns a function that fills an element, for a call that its page shouldn't wait for.
 * @param {Element} element
 * @param {() => Promise<Child[]>} load
 */
export function filler(element, load) {
  let asking = false;
  return async () => {
    if (asking) return;
    asking = true;
    const late = setTimeout(() => show(element, hint("Waiting for an answer.")), staleMs - refreshMs);
    show(element, ...(await load().catch((/** @type {Error} */ error) => [whyNot(error)])));
    clearTimeout(late);
    asking = false;
  };
}

/** Says which workers some figures leave out, if any. @type {(workers: string[]) => HTMLElement[]} */
export function without(workers) {
  const more = workers.length > 5 ? ` and ${number(workers.length - 5)} more` : "";
  return workers.length ? [caution(`These figures lack the workers that don't answer: ${workers.slice(0, 5).join(", ")}${more}.`)] : [];
}

/** Only a long name is broken across lines. @type {(page: string) => (name: string) => HTMLElement} */
const linkTo = (page) => (name) => h("a", { href: `#/${page}/${encodeURIComponent(name)}`, className: name.length > 12 ? "long" : "" }, name);

export const tenantLink = linkTo("tenant");
export const groupLink = linkTo("group");

/**
 * @template Row
 * @typedef {{title: Child, cell: (row: Row) => Child, numeric?: boolean}} Column
 */

/**
 * @template Row
 * @param {Column<Row>[]} columns
 * @param {Row[]} rows
 * @param {string} whenEmpty
 */
export function table(columns, rows, whenEmpty) {
  if (rows.length === 0) return hint(whenEmpty);
  const align = (/** @type {Column<Row>} */ column) => ({ className: column.numeric ? "number" : "" });
  const head = h("tr", {}, ...columns.map((column) => h("th", align(column), column.title)));
  const body = rows.map((row) => h("tr", {}, ...columns.map((column) => h("td", align(column), column.cell(row)))));
  return h("div", { className: "scroll" }, h("table", {}, h("thead", {}, head), h("tbody", {}, ...body)));
}

const maxRows = 50;

/**
 * Is `table`, for only the first rows of a list that may be long.
 * @type {<Row>(columns: Column<Row>[], rows: Row[], whenEmpty: string, rest: string) => HTMLElement[]}
 */
export const shortTable = (columns, rows, whenEmpty, rest) => [
  table(columns, rows.slice(0, maxRows), whenEmpty),
  ...(rows.length > maxRows ? [hint(`And ${number(rows.length - maxRows)} more. ${rest}`)] : []),
];

/** Shows small values with a decimal, and large ones without. @type {(value: number) => string} */
export const number = (value) => value.toLocaleString("en", { maximumFractionDigits: value < 10 ? 1 : 0 });

/** In powers of 1,000, as the command line has them. @type {(size: number) => string} */
export function bytes(size) {
  const units = ["B", "kB", "MB", "GB", "TB"];
  const power = Math.min(units.length - 1, Math.floor(Math.log10(Math.max(1, size)) / 3));
  return `${number(size / 1000 ** power)} ${units[power]}`;
}

/** @type {(time: string) => string} */
export const moment = (time) => new Date(time).toLocaleString();

const dayMs = 86_400_000;

/** @param {number} ms */
export function duration(ms) {
  const units = { year: 365 * dayMs, day: dayMs, hour: 3_600_000, minute: 60_000 };
  const [unit, size] = Object.entries(units).find(([, size]) => ms >= size) ?? ["second", 1000];
  return (ms / size).toLocaleString("en", { style: "unit", unit, unitDisplay: "long", maximumFractionDigits: ms < 10 * size ? 1 : 0 });
}

/** Whether that time comes within a week, or has passed. @type {(time: string) => boolean} */
export const isSoon = (time) => msUntil(time) < 7 * dayMs;

/** Marks an end that is near. @type {(time: string) => Child} */
export const endsSoon = (time) => (isSoon(time) ? badge(msUntil(time) > 0 ? `ends in ${duration(msUntil(time))}` : "due to end", "troubled") : "");
