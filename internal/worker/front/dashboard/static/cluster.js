import { getNodes, getStatus, ifForbidden } from "./api.js";
import { card, h, hint, number, show, table, tenantLink, tile, withCommands, without } from "./dom.js";
import { groupsEncryptionCard } from "./encryption.js";
import { nodesCard } from "./nodes.js";
import { plot, plotSpanMs } from "./plot.js";
import { storesCard } from "./stores.js";
import { topCard } from "./top.js";

/**
 * @import {ClusterNode, Status} from "./api.js"
 * @typedef {{time: number, commits: number, p50: number, p99: number}} Sample
 */

const maxListed = 8;

/** Kept across pages, so that a look at a tenant doesn't empty the plots. @type {Sample[]} */
let samples = [];

/** @type {(nodes: ClusterNode[], value: (node: ClusterNode) => number) => number} */
const sum = (nodes, value) => nodes.reduce((total, node) => total + value(node), 0);

/** @type {(nodes: ClusterNode[]) => string[]} */
const silent = (nodes) => nodes.filter((node) => node.role === "worker" && node.state === "down").map((node) => node.name);

/** @param {ClusterNode[]} nodes */
function record(nodes) {
  const medians = nodes.map((node) => node.p50_ms).filter((ms) => ms > 0).sort((a, b) => a - b);
  const sample = {
    time: Date.now(),
    commits: sum(nodes, (node) => node.commits_per_s),
    p50: medians[medians.length >> 1] ?? 0,
    p99: Math.max(0, ...nodes.map((node) => node.p99_ms)),
  };
  samples = [...samples.filter(({ time }) => time > sample.time - plotSpanMs), sample];
  return sample;
}

/** @type {(label: string, field: keyof Sample) => import("./plot.js").Series} */
const series = (label, field) => ({ label, points: samples.map((sample) => ({ time: sample.time, value: sample[field] })) });

/** @param {Status} status */
function banner({ redundant, summary, zone_summary, problems, hints = [] }) {
  const all = [...problems, ...hints.map((advice) => ({ ...advice, what: `Hint: ${advice.what}` }))];
  const tone = !redundant ? "bad" : problems.length ? "troubled" : "good";
  const items = all.map((problem) => h("li", {}, h("b", {}, problem.what), " ", ...withCommands(problem.do)));
  return h("section", { className: `banner ${tone}` }, h("h1", {}, summary), h("p", {}, zone_summary), h("ul", {}, ...items));
}

/** @type {(nodes: ClusterNode[], now: Sample) => HTMLElement[]} */
function tiles(nodes, now) {
  const live = nodes.filter((node) => node.state !== "down");
  const unlessSilent = (/** @type {string} */ note) => (silent(nodes).length ? "at the workers that answer" : note);
  return [
    tile("Commits per second", number(now.commits), unlessSilent("all tenants")),
    tile("p99 latency", `${number(now.p99)} ms`, "at the slowest worker"),
    tile("Open tenants", number(sum(nodes, (node) => node.open_tenants)), unlessSilent("the rest are cold")),
    tile("Nodes alive", `${number(live.length)} of ${number(nodes.length)}`, `using ${number(sum(live, (node) => node.cpu_cores))} cores`),
  ];
}

/** @param {ClusterNode[]} nodes */
function hottest(nodes) {
  const tenants = nodes
    .flatMap((node) => (node.hottest ?? []).map((tenant) => ({ ...tenant, writer: node.name })))
    .sort((a, b) => b.commits_per_s - a.commits_per_s);
  return table(
    [
      { title: "Tenant", cell: (tenant) => tenantLink(tenant.name) },
      { title: "Writer", cell: (tenant) => tenant.writer },
      { title: "Commits/s", numeric: true, cell: (tenant) => number(tenant.commits_per_s) },
    ],
    tenants.slice(0, maxListed),
    silent(nodes).length ? "None at the workers that answer." : "No tenant is committing.",
  );
}

/** @param {ClusterNode[]} nodes */
function underWay(nodes) {
  const work = (/** @type {ClusterNode} */ node) => node.repairing + node.moving;
  const busy = nodes.filter((node) => work(node) > 0).sort((a, b) => work(b) - work(a));
  const list = table(
    [
      { title: "Worker", cell: (node) => node.name },
      { title: "Repairs", numeric: true, cell: (node) => number(node.repairing) },
      { title: "Moves", numeric: true, cell: (node) => number(node.moving) },
    ],
    busy.slice(0, maxListed),
    silent(nodes).length ? "None at the workers that answer." : "None under way.",
  );
  return busy.length > maxListed ? [list, hint(`And ${number(busy.length - maxListed)} more workers.`)] : [list];
}

/** @param {ClusterNode[]} nodes */
function lentTurns(nodes) {
  const lenders = nodes.flatMap(({ name, loans }) => (loans ? [{ name, ...loans }] : [])).sort((a, b) => b.lost - a.lost || b.lent - a.lent);
  const list = table(
    [
      { title: "Writer", cell: (lender) => lender.name },
      { title: "Lent", numeric: true, cell: (lender) => number(lender.lent) },
      { title: "Recalled", numeric: true, cell: (lender) => number(lender.recalled) },
      { title: "Rolled back", numeric: true, cell: (lender) => number(lender.lost) },
    ],
    lenders.slice(0, maxListed),
    silent(nodes).length ? "None at the workers that answer." : "None.",
  );
  const more = lenders.length > maxListed ? `And ${number(lenders.length - maxListed)} more workers. ` : "";
  return [list, hint(`${more}These are transactions that ran on the standby in their caller's zone, since each writer started.`)];
}

/** @returns {import("./dom.js").Page} */
export function clusterPage() {
  const top = h("div", { className: "stack" });
  const nodeList = nodesCard();
  const [hot, busiest, work, stores, keys] = [h("div"), topCard(), h("div", { className: "stack" }), storesCard(), h("div")];
  const main = h("div", { className: "stack" }, nodeList.root, stores.root, keys);
  const side = h("div", { className: "stack" }, hot, busiest.root, work);
  return {
    root: h("div", { className: "stack" }, top, h("div", { className: "columns" }, main, side)),
    async refresh() {
      const asked = Promise.all([getStatus(), getNodes()]);
      const [status, nodes] = await (location.hash ? asked : asked.catch(ifForbidden([])));
      if (!status || !nodes) return location.replace("#/tenants"); // nobody asked for this page, and the token may allow that one
      const now = record(nodes);
      show(
        top,
        banner(status),
        h("div", { className: "tiles" }, ...tiles(nodes, now)),
        h(
          "div",
          { className: "plots" },
          card("Commits per second", plot([series("all tenants", "commits")])),
          card("Latency, ms", plot([series("p50, typical worker", "p50"), series("p99, slowest worker", "p99")])),
        ),
        ...without(silent(nodes)),
      );
      nodeList.update(nodes);
      void busiest.update();
      void stores.update(nodes);
      show(keys, groupsEncryptionCard(status));
      show(hot, card("Hottest tenants", hottest(nodes)));
      show(work, card("Repairs and moves", ...underWay(nodes)), card("Lent turns", ...lentTurns(nodes)));
    },
  };
}
