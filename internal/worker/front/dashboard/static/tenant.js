import { checkKey, forgetAnswers, getActivity, getDeleted, getGroups, getHandovers, getLegalHolds, getSettings, getTags, getTenant, ifForbidden, refusal, Refusal } from "./api.js";
import { badge, bytes, card, cardOf, caution, groupLink, h, hint, moment, number, show, spaced, table, tile, whyNot } from "./dom.js";
import { keyAlarm, keyDetails, shredDetails } from "./encryption.js";
import { limitsTable } from "./limits.js";
import { deletedTable, holdNotice, tagsTable } from "./retention.js";
import { badges } from "./tenants.js";

/** @import {KeyCheck, Tenant} from "./api.js" */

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

/** @type {(tenant: Tenant, key: KeyCheck | Refusal) => HTMLElement} */
function heading(tenant, key) {
  const { name, writer, stale, held, branch, expires_at, writes_refused, legal_hold, lone_pragmas = [] } = tenant;
  const cautions = [
    stale && `Its writer, ${writer}, doesn't answer. All this is as of its last checkpoint, and leaves out later commits.`,
    held && `It is held as ${held}, and takes no ${held === "staying" && !writes_refused ? "migration" : "write or migration"} until: paddock migrate release ${name}`,
    writes_refused && `Writes are refused: ${writes_refused}`,
    expires_at && `It will be deleted at ${moment(expires_at)}${legal_hold ? ", or once its legal hold is lifted if that is later" : ""}.`,
    ...lone_pragmas.map((pragma) => `PRAGMA ${pragma} was remembered by an earlier release, so some statements are refused until an operator clears it.`),
  ];
  const title = spaced(name, ...badges(tenant, Boolean(legal_hold)), !(key instanceof Refusal) && keyAlarm(key), branch && badge("branch"));
  return h("div", {}, h("h1", {}, title), ...cautions.map((text) => (text ? caution(text) : "")), legal_hold ? holdNotice(legal_hold) : "");
}

/** What is left of a name that has no tenant. @param {string} name */
async function remains(name) {
  const [key, tags, holds, deleted] = await Promise.all([checkKey(name).catch(refusal), getTags("tenants", name).catch(refusal), getLegalHolds().catch(refusal), getDeleted().catch(refusal)]);
  const kept = deleted instanceof Refusal ? [] : deleted.tenants.filter((tenant) => tenant.name === name);
  const isNone = (/** @type {unknown} */ answer) => answer instanceof Refusal && answer.status === 404;
  const held = holds instanceof Refusal ? undefined : holds.find(({ tenant }) => tenant === name);
  const hold = holds instanceof Refusal ? whyNot(holds) : held && holdNotice(held);
  const hasTags = tags instanceof Refusal ? !isNone(tags) : tags.length > 0;
  return [
    hold,
    kept.length > 0 && card("Deleted tenants", ...deletedTable(kept, new Set(held && [name]))),
    !isNone(key) && cardOf("Encryption", key, shredDetails),
    hasTags && cardOf("Tags", tags, (all) => tagsTable(all, held !== undefined)),
  ].filter((part) => part instanceof Node);
}

/** @type {(name: string) => import("./dom.js").Page} */
export function tenantPage(name) {
  const root = h("div", { className: "stack" });

  /** The id of the tenant on show. The answers that are kept don't hold for another, or for none. */
  let id = "";
  const noteId = (/** @type {string} */ latest) => {
    if (latest !== id) forgetAnswers();
    id = latest;
  };

  /** @param {Error} error */
  async function ifGone(error) {
    if (!(error instanceof Refusal && error.status === 404)) throw error;
    if (id) show(root); // nothing that it showed is true any more
    noteId("");
    const left = await remains(name);
    show(root, ...(left.length ? [h("h1", {}, spaced(name, badge("no such tenant", "quiet"))), ...left] : []));
    if (!left.length) throw error;
    return undefined;
  }

  return {
    root,
    async refresh() {
      // The rest is still worth seeing when its writer is silent.
      const cards = getActivity(name).then(activityCards, (/** @type {Error} */ error) => [card("Running", hint(error.message))]);
      const ifAllowed = getSettings().catch(() => undefined);
      const asked = await Promise.all([getTenant(name), getHandovers(name), cards, getGroups().catch(ifForbidden([])), ifAllowed]).catch(ifGone);
      if (!asked) return;
      const [tenant, handovers, activity, groups, settings] = asked;
      noteId(tenant.id);
      const [key, tags] = await Promise.all([checkKey(name).catch(refusal), getTags("tenants", name).catch(refusal)]);
      const history = table(
        [
          { title: "When", cell: (handover) => moment(handover.time) },
          { title: "Lease", cell: (handover) => String(handover.lease) },
          { title: "New writer", cell: (handover) => handover.writer },
        ],
        handovers,
        "None that its workers remember.",
      );
      const limits = limitsTable(tenant.limits, groups.find((group) => group.name === tenant.group)?.limits ?? {}, settings);
      show(
        root,
        heading(tenant, key),
        h(
          "div",
          { className: "tiles" },
          tile("Writer", tenant.writer || "none", `lease ${tenant.lease}`),
          tile("Standbys", String(tenant.standbys.length), tenant.standbys.join(", ")),
          tile(tenant.stale ? "Last checkpoint" : "Last commit", number(tenant.txid), "txid"),
          tile(tenant.stale ? "Size at last checkpoint" : "Size", bytes(tenant.size_bytes), `id ${tenant.id.slice(0, 12)}`),
          tile("Group", groupLink(tenant.group), tenant.branch ? "a branch takes no migrations" : ""),
          tile("Requests", number(tenant.usage?.requests ?? 0), `${number((tenant.usage?.cpu_us ?? 0) / 1e6)} s of CPU`),
        ),
        h("div", { className: "columns" }, cardOf("Tags", tags, (all) => tagsTable(all, Boolean(tenant.legal_hold))), cardOf("Encryption", key, keyDetails)),
        ...activity,
        h("div", { className: "columns" }, card("Recent handovers", history), card("Limits", limits)),
      );
    },
  };
}
