import { getGroups, getLegalHolds, getTenants, refusal, Refusal } from "./api.js";
import { badge, bytes, card, cardOf, caution, endsSoon, groupLink, h, number, prose, show, spaced, table, tenantLink } from "./dom.js";

/** @import {Page} from "./dom.js" */

/**
 * @param {{state: string, stale?: boolean, held?: string, writes_refused?: string, expires_at?: string}} tenant
 * @param {boolean} legallyHeld
 */
export function badges({ state, stale, held, writes_refused, expires_at }, legallyHeld) {
  const trouble = held ? "held" : writes_refused ? "stuck" : "";
  return [badge(stale ? "unreachable" : state), trouble && badge(trouble), legallyHeld ? badge("legal hold", "calm") : expires_at && endsSoon(expires_at)];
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
    root: h("div", { className: "columns" }, card("Tenants", filterForm(prefix), listing), rest),
    async refresh() {
      const [{ tenants, next }, groups, holds] = await Promise.all([getTenants(prefix, after), getGroups().catch(refusal), getLegalHolds().catch(refusal)]);
      const held = new Set(holds instanceof Refusal ? [] : holds.map((hold) => hold.tenant));
      const none = prefix ? `No name begins with ${prefix}.` : "No tenants. Make one with: paddock tenant create NAME";
      const list = table(
        [
          { title: "Tenant", cell: (tenant) => tenantLink(tenant.name) },
          { title: "State", cell: (tenant) => spaced(...badges(tenant, held.has(tenant.name))) },
          { title: "Writer", cell: (tenant) => tenant.writer ?? "–" },
          { title: "Group", cell: (tenant) => (tenant.group ? spaced(groupLink(tenant.group), tenant.branch && "(branch)") : "–") },
          { title: "Size at last checkpoint", numeric: true, cell: (tenant) => (tenant.state === "unreadable" ? "–" : bytes(tenant.size_bytes)) },
        ],
        tenants,
        next ? "None on this page." : after ? "This is the end of the list." : none,
      );
      show(listing, list, holds instanceof Refusal ? caution(`Legal holds aren't marked: ${holds.message}`) : "", pageLinks(prefix, after, next));
      show(rest, cardOf("Groups", groups, groupsTable));
    },
  };
}

/** @param {import("./api.js").Group[]} groups */
function groupsTable(groups) {
  const list = table(
    [
      { title: "Group", cell: (group) => groupLink(group.name) },
      { title: "Migrations", numeric: true, cell: (group) => number(group.migrations) },
      { title: "Failed on some", cell: (group) => (group.stuck ? prose(group.stuck.join(", ")) : "–") },
    ],
    groups,
    "",
  );
  return [list];
}
