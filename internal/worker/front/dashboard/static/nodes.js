import { badge, card, h, hint, number, prose, show, table } from "./dom.js";

/** @import {ClusterNode} from "./api.js" */

/** The table stays short whatever the cluster's size. The map above it shows every node. */
const maxRows = 24;

const states = ["down", "catching-up", "slow", "draining", "drained", "up"];
const roles = ["worker", "store", "coordinator"];
const collator = new Intl.Collator("en", { numeric: true });

/** @typedef {(a: ClusterNode, b: ClusterNode) => number} Order */

/** @type {Order} */
const byName = (a, b) => roles.indexOf(a.role) - roles.indexOf(b.role) || collator.compare(a.name, b.name);

/** A node that is slow may be kept at work, and is then up. @type {(node: ClusterNode) => string} */
export const stateOf = ({ state, slow }) => (state === "up" && slow ? "slow" : state);

/** @param {ClusterNode} node */
function stateCell(node) {
  const why = node.trouble || (node.state !== "down" && node.slow);
  return h("div", {}, badge(stateOf(node)), why ? prose(node.state === "up" ? `${why} (still at work)` : why) : "");
}

/** @type {Order} */
const troubleFirst = (a, b) => states.indexOf(stateOf(a)) - states.indexOf(stateOf(b));

/** @type {(title: string, value: (node: ClusterNode) => number, allRoles?: boolean) => typeof columns[0]} */
const measure = (title, value, allRoles = false) => ({
  title,
  numeric: true,
  cell: (node) => (node.state !== "down" && (allRoles || node.role === "worker") ? number(value(node)) : "–"),
  order: (a, b) => value(b) - value(a),
});

/** @type {{title: string, numeric?: boolean, cell: (node: ClusterNode) => Node | string, order: Order}[]} */
const columns = [
  { title: "Node", cell: (node) => node.name, order: byName },
  { title: "State", cell: stateCell, order: troubleFirst },
  { title: "Domain", cell: (node) => node.domain, order: (a, b) => collator.compare(a.domain, b.domain) },
  measure("Writing", (node) => node.open_tenants),
  measure("Standing by", (node) => node.standing_by),
  measure("Commits/s", (node) => node.commits_per_s),
  measure("p99 ms", (node) => node.p99_ms),
  measure("Cores", (node) => node.cpu_cores, true),
];

/** Returns the card of nodes, and a function that gives it new data. Its filter and order stay. */
export function nodesCard() {
  /** @type {ClusterNode[]} */
  let nodes = [];
  let order = troubleFirst;
  const filter = h("input", { type: "search", placeholder: "Filter by name, role, state or domain", oninput: draw });
  filter.ariaLabel = "Filter nodes";
  const map = h("div", { className: "map" });
  const list = h("div");

  /** @type {(node: ClusterNode, busiest: number) => HTMLElement} */
  function square(node, busiest) {
    const element = h("span", {
      className: `${stateOf(node)} ${node.role}`,
      title: `${node.name}: ${stateOf(node)}, ${number(node.commits_per_s)} commits/s`,
      onclick() {
        filter.value = node.name;
        draw();
      },
    });
    element.style.setProperty("--load", String(node.commits_per_s / busiest));
    return element;
  }

  /** @type {(column: typeof columns[0]) => HTMLElement} */
  const heading = (column) =>
    h("button", {
      textContent: column.title,
      ariaPressed: String(order === column.order),
      onclick() {
        order = column.order;
        draw();
      },
    });

  function draw() {
    const busiest = Math.max(1, ...nodes.map((node) => node.commits_per_s));
    show(map, ...nodes.map((node) => square(node, busiest)));
    map.classList.toggle("dense", nodes.length > 200);

    const text = filter.value.trim().toLowerCase();
    const alike = nodes.filter((node) => [node.name, node.role, stateOf(node), node.domain].some((field) => field.toLowerCase().includes(text)));
    const named = alike.filter((node) => node.name.toLowerCase() === text);
    const matches = named.length ? named : alike;
    const sortable = columns.map((column) => ({ ...column, title: heading(column) }));
    const more = matches.length > maxRows ? hint(`${maxRows} of ${number(matches.length)} nodes. Filter or sort to see others.`) : "";
    show(list, table(sortable, matches.sort(order).slice(0, maxRows), "No node matches."), more);
  }

  return {
    root: card("Nodes", map, filter, list),
    update(/** @type {ClusterNode[]} */ latest) {
      nodes = latest.toSorted(byName);
      draw();
    },
  };
}
