import { getDeleted, getLegalHolds, getTaggedGroups, getTags } from "./api.js";
import { badge, bytes, card, caution, endsSoon, groupLink, h, hint, isSoon, moment, prose, shortTable, show, spaced, tenantLink } from "./dom.js";

/**
 * @import {DeletedTenant, LegalHold, Tag} from "./api.js"
 * @import {Column} from "./dom.js"
 */

/** @type {(hold: LegalHold) => HTMLElement} */
export const holdNotice = ({ since, reason }) =>
  h("p", { className: "notice" }, `It has been under a legal hold since ${moment(since)}, so nothing of it is deleted or expires. The reason: `, h("bdi", {}, reason));

/** @type {(time: string) => HTMLElement} */
const end = (time) => spaced(moment(time), endsSoon(time));

/**
 * @param {Tag[]} tags A tenant's or a group's, the earliest first.
 * @param {boolean} held Whether a legal hold keeps them beyond their ends.
 */
export function tagsTable(tags, held = false) {
  const until = (/** @type {string} */ time) => (held && isSoon(time) ? spaced(moment(time), badge("legal hold", "calm")) : end(time));
  /** @type {Column<Tag>[]} */
  const ofTenant = [
    { title: "State", cell: (tag) => spaced(badge(tag.state ?? ""), tag.deleted && badge("of a deleted tenant", "quiet")) },
    { title: "From", cell: (tag) => (tag.group ? groupLink(tag.group) : "itself") },
    { title: "SHA-256", cell: ({ proof }) => (proof ? h("code", { title: proof.sha256 }, `${proof.sha256.slice(0, 8)}…`) : "–") },
  ];
  /** @type {Column<Tag>[]} */
  const columns = [
    { title: "Tag", cell: (tag) => tag.name },
    { title: "As of", cell: (tag) => moment(tag.time) },
    { title: "Kept until", cell: (tag) => (tag.keep_until ? until(tag.keep_until) : "no end is set") },
    ...(tags.some((tag) => tag.state) ? ofTenant : []),
  ];
  const urgent = (/** @type {Tag} */ tag) => Number(tag.state === "lost" || (tag.keep_until !== undefined && isSoon(tag.keep_until)));
  return shortTable(columns, tags.toReversed().sort((a, b) => urgent(b) - urgent(a)), "It has no tags.", "All are in: paddock tag list");
}

/** @type {(tags: Tag[], deleted: DeletedTenant[]) => HTMLElement[]} */
function endingSoon(tags, deleted) {
  /** @typedef {{what: import("./dom.js").Child, at: string}} Ending */
  const soonest = (/** @type {Ending[]} */ all) => all.filter(({ at }) => isSoon(at)).sort((a, b) => Date.parse(a.at) - Date.parse(b.at));
  const soon = [
    ...soonest(tags.flatMap(({ name, group = "", keep_until: at }) => (at ? [{ what: spaced(`The tag ${name} of`, groupLink(group)), at }] : []))),
    ...soonest(deleted.map(({ name, kept_until }) => ({ what: `The deleted tenant ${name}`, at: kept_until }))),
  ];
  /** @type {Column<Ending>[]} */
  const columns = [{ title: "What", cell: ({ what }) => what }, { title: "When", cell: ({ at }) => end(at) }];
  return [
    ...shortTable(columns, soon, "No group's tag, and no deleted tenant.", "Tags come first."),
    hint("Tenants' own tags and branches are marked on their own pages, and certificates on the cluster's."),
  ];
}

/** @param {LegalHold[]} holds */
const holdsTable = (holds) =>
  shortTable(
    [
      { title: "Tenant", cell: (hold) => tenantLink(hold.tenant) },
      { title: "Since", cell: (hold) => moment(hold.since) },
      { title: "Reason", cell: (hold) => prose(hold.reason) },
    ],
    holds,
    "No tenant is under one.",
    "All are in: paddock tenant legal-hold",
  );

/** @type {(deleted: DeletedTenant[], held: Set<string>) => HTMLElement[]} */
export const deletedTable = (deleted, held) =>
  shortTable(
    [
      { title: "Tenant", cell: ({ name }) => tenantLink(name) },
      { title: "Deleted", cell: (tenant) => moment(tenant.deleted_at) },
      { title: "Kept until", cell: (tenant) => (tenant.only_tags ? "only its tags are left" : held.has(tenant.name) ? badge("legal hold", "calm") : moment(tenant.kept_until)) },
      { title: "Size", numeric: true, cell: (tenant) => bytes(tenant.size_bytes) },
    ],
    deleted,
    "None is kept.",
    "All are in: paddock tenant deleted",
  );

/** What the cluster keeps for law or for a while, and what is about to go. @returns {import("./dom.js").Page} */
export function retentionPage() {
  const root = h("div", { className: "stack" });
  return {
    root,
    async refresh() {
      const ofGroups = getTaggedGroups().then((groups) => Promise.all(groups.map((name) => getTags("groups", name))));
      const [tags, holds, deleted] = await Promise.all([ofGroups, getLegalHolds(), getDeleted()]);
      const held = new Set(holds.map((hold) => hold.tenant));
      show(
        root,
        ...(deleted.next ? [caution("This page has only the first deleted tenants by name. All are in: paddock tenant deleted")] : []),
        card("Ending within a week", ...endingSoon(tags.flat(), deleted.tenants.filter(({ name, only_tags }) => !only_tags && !held.has(name)))),
        card("Legal holds", ...holdsTable(holds)),
        card("Deleted tenants", ...deletedTable(deleted.tenants, held)),
      );
    },
  };
}
