import { getActivity, getGroups, getHandovers, getSettings, getTenant, getTenants, ifForbidden, Refusal } from "./api.js";
import { badge, bytes, card, caution, h, hint, number, show, table, tenantLink, tile } from "./dom.js";

/** @import {Page} from "./dom.js" */

/** @param {{state: string, stale?: boolean, held?: string, writes_refused?: string}} tenant */
function badges({ state, stale, held, writes_refused }) {
  const trouble = held ? "held" : writes_refused ? "stuck" : "";
  return [badge(stale ? "unreachable" : state), ...(trouble ? [" ", badge(trouble)] : [])];
}

/** @type {(prefix: string, after: string) => string} */
const listAddress = (prefix, after) => `#/tenants/${encodeURIComponent(after)}/${encodeURIComponent(prefix)}`;

/** For the address of each later page, that of the page which led to it. @type {Map<string, string>} */
const previousPages = new Map();

/** @type {(prefix: string, after: string, next: string) => HTMLElement} */
function pageLinks(prefix, after, next) {
  const here = listAddress(prefix, after);
  const previous = previousPages.get(here);
  if (next) previousPages.set(listAddress(prefix, next), here);
  const back = h("a", { href: previous ?? listAddress(prefix, "") }, previous ? "Previous page" : "First page");
  return h("p", { className: "pages" }, after ? back : "", next ? h("a", { href: listAddress(prefix, next) }, "Next page") : "");
}

/** @param {string} prefix */
function filterForm(prefix) {
  const input = h("input", { type: "search", value: prefix, ariaLabel: "Names that begin with", placeholder: "Names that begin with" });
  const form = h("form", { className: "filter" }, input, h("button", {}, "Filter"));
  form.onsubmit = (event) => {
    event.preventDefault();
    location.hash = listAddress(input.value.trim().toLowerCase(), "");
  };
  return form;
}

/** @type {(prefix: string, after: string) => Page} */
export function tenantsPage(prefix, after) {
  const [listing, rest] = [h("div"), h("div")];
  return {
    root: h("div", { className: "stack" }, card("Tenants", filterForm(prefix), listing), rest),
    async refresh() {
      const [{ tenants, next }, groups] = await Promise.all([getTenants(prefix, after), getGroups().catch(ifForbidden([]))]);
      const none = prefix ? `No name begins with ${prefix}.` : "No tenants. Make one with: paddock tenant create NAME";
      const list = table(
        [
          { title: "Tenant", cell: (tenant) => tenantLink(tenant.name) },
          { title: "State", cell: (tenant) => h("span", {}, ...badges(tenant)) },
          { title: "Writer", cell: (tenant) => tenant.writer ?? "–" },
          { title: "Group", cell: (tenant) => tenant.group + (tenant.branch ? " (branch)" : "") },
          { title: "Size at last checkpoint", numeric: true, cell: (tenant) => bytes(tenant.size_bytes) },
        ],
        tenants,
        next ? "None on this page." : after ? "This is the end of the list." : none,
      );
      show(listing, list, pageLinks(prefix, after, next));
      show(rest, groups.length > 1 ? groupsCard(groups) : "");
    },
  };
}

/** @param {import("./api.js").Group[]} groups */
function groupsCard(groups) {
  const list = table(
    [
      { title: "Group", cell: (group) => group.name },
      { title: "Migrations", numeric: true, cell: (group) => number(group.migrations) },
      { title: "Failed on some tenants", cell: (group) => group.stuck?.join(", ") ?? "–" },
    ],
    groups,
    "",
  );
  return card("Groups", list);
}

/** @param {import("./api.js").Activity} activity */
function activityCards({ running, slowest }) {
  const now = table(
    [
      { title: "Id", cell: (request) => request.id },
      { title: "Seconds", numeric: true, cell: (request) => number(request.seconds) },
      { title: "Statement", cell: (request) => (request.sql ? h("code", {}, request.sql) : "A transaction that waits for its client") },
    ],
    running,
    "Nothing long is running.",
  );
  const slow = table(
    [
      { title: "Longest, ms", numeric: true, cell: (statement) => number(statement.max_ms) },
      { title: "Times", numeric: true, cell: (statement) => number(statement.count) },
      { title: "Statement", cell: (statement) => h("code", {}, statement.sql) },
    ],
    slowest,
    "None has been slow since it was opened.",
  );
  return [card("Running", now), card("Slowest statements", slow)];
}

/** @param {import("./api.js").Tenant} tenant */
function heading(tenant) {
  const { name, writer, stale, held, branch, expires_at, writes_refused, lone_pragmas = [] } = tenant;
  const cautions = [
    stale && `Its writer, ${writer}, doesn't answer. All this is as of its last checkpoint, and leaves out later commits.`,
    held && `It is held as ${held}, and takes no ${held === "staying" && !writes_refused ? "migration" : "write or migration"} until: paddock migrate release ${name}`,
    writes_refused && `Writes are refused: ${writes_refused}`,
    expires_at && `It will be deleted at ${new Date(expires_at).toLocaleString()}.`,
    ...lone_pragmas.map((pragma) => `PRAGMA ${pragma} was remembered by an earlier release, so some statements are refused until an operator clears it.`),
  ];
  return h("div", {}, h("h1", {}, name, " ", ...badges(tenant), ...(branch ? [" ", badge("branch")] : [])), ...cautions.map((text) => (text ? caution(text) : "")));
}

/**
 * The tenant's own limits come before its group's, and those before the cluster's setting, which only the admin token may read.
 * @param {Record<string, number>} own
 * @param {Record<string, number>} ofGroup
 * @param {{concurrent?: boolean}} settings
 */
function limitsTable(own, ofGroup, settings) {
  const { concurrent, not_concurrent, quoted_strings, ...amounts } = { ...ofGroup, ...own };
  const rows = Object.entries(amounts).map(([limit, value]) => ({ limit, value: limit.endsWith("bytes") ? bytes(value) : number(value) }));
  if (concurrent || not_concurrent || settings.concurrent) rows.push({ limit: "concurrent", value: own.concurrent || !not_concurrent ? "on" : "off" });
  if (quoted_strings) rows.push({ limit: "quoted_strings", value: "on" });
  return table(
    [
      { title: "Limit", cell: ({ limit }) => limit },
      { title: "Value", numeric: true, cell: ({ value }) => value },
    ],
    rows,
    "It has the default limits.",
  );
}

/** @type {(name: string) => Page} */
export function tenantPage(name) {
  const root = h("div", { className: "stack" });
  return {
    root,
    async refresh() {
      // The rest is still worth seeing when its writer is silent.
      const cards = getActivity(name).then(activityCards, (/** @type {Error} */ error) => [card("Running", hint(error.message))]);
      const ifAllowed = getSettings().catch(() => ({}));
      const asked = Promise.all([getTenant(name), getHandovers(name), cards, getGroups().catch(ifForbidden([])), ifAllowed]);
      const [tenant, handovers, activity, groups, settings] = await asked.catch((/** @type {Error} */ error) => {
        if (error instanceof Refusal && error.status === 404) show(root); // nothing that it showed is true any more
        throw error;
      });
      const history = table(
        [
          { title: "When", cell: (handover) => new Date(handover.time).toLocaleString() },
          { title: "Lease", cell: (handover) => String(handover.lease) },
          { title: "New writer", cell: (handover) => handover.writer },
        ],
        handovers,
        "None that its workers remember.",
      );
      const limits = limitsTable(tenant.limits, groups.find((group) => group.name === tenant.group)?.limits ?? {}, settings);
      show(
        root,
        heading(tenant),
        h(
          "div",
          { className: "tiles" },
          tile("Writer", tenant.writer || "none", `lease ${tenant.lease}`),
          tile("Standbys", String(tenant.standbys.length), tenant.standbys.join(", ")),
          tile(tenant.stale ? "Last checkpoint" : "Last commit", number(tenant.txid), "txid"),
          tile(tenant.stale ? "Size at last checkpoint" : "Size", bytes(tenant.size_bytes), `id ${tenant.id.slice(0, 12)}`),
          tile("Group", tenant.group, tenant.branch ? "a branch takes no migrations" : ""),
          tile("Requests", number(tenant.usage?.requests ?? 0), `${number((tenant.usage?.cpu_us ?? 0) / 1e6)} s of CPU`),
        ),
        ...activity,
        h("div", { className: "columns" }, card("Recent handovers", history), card("Limits", limits)),
      );
    },
  };
}
