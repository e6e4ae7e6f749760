import { getClients, getIssuers, getNamedTokens, msUntil, refusal } from "./api.js";
import { badge, cardOf, h, hint, moment, prose, show, spaced, table, tenantLink } from "./dom.js";

/** @import {ClientRule, Issuer, NamedToken} from "./api.js" */

/** A worker fetches an issuer's keys every five minutes, so by then it has missed two fetches. */
const oldKeysMs = 15 * 60_000;

/** @param {NamedToken[]} tokens */
const tokensTable = (tokens) => [
  table(
    [
      { title: "Name", cell: (token) => token.name },
      { title: "Scopes", cell: (token) => prose(token.scopes.join(", ")) },
      { title: "Created", cell: (token) => (token.created ? moment(token.created) : "–") },
    ],
    tokens,
    "None. Make one with: paddock token create NAME --scope monitor",
  ),
  hint("Tenants' tokens aren't stored, and so can't be listed. Each carries its own subject, rights and end."),
];

/** @param {Issuer} issuer */
function rightsOf({ tenant_claim, allow, rights_claim, schema, scope_claim, scopes = [] }) {
  if (scope_claim) return `Those of the scopes ${scopes.join(", ")} that the claim "${scope_claim}" lists.`;
  const rights = schema ? "all rows and the schema" : allow ? `only ${allow.join("; ") || "what needs no table"}` : "all rows, but not the schema";
  return `In the tenant that the claim "${tenant_claim}" names: ${rights}.${rights_claim ? ` The claim "${rights_claim}" must allow it too.` : ""}`;
}

/** @param {Issuer[]} issuers */
const issuersTable = (issuers) => [
  table(
    [
      { title: "URL", cell: (issuer) => prose(issuer.url) },
      { title: "Audience", cell: (issuer) => prose(issuer.audience) },
      { title: "Its tokens' rights", cell: (issuer) => prose(rightsOf(issuer)) },
      { title: "Keys fetched", cell: ({ fetched }) => spaced(moment(fetched), -msUntil(fetched) > oldKeysMs && badge("overdue", "troubled")) },
    ],
    issuers,
    "The cluster takes no identity provider's tokens.",
  ),
];

/** @param {ClientRule[]} rules */
const clientsTable = (rules) => [
  table(
    [
      { title: "Rule", cell: (rule) => rule.name },
      { title: "State", cell: (rule) => (rule.refused ? badge("refused", "quiet") : badge("allowed", "troubled")) },
      { title: "Last tried", cell: ({ last_use }) => (last_use ? spaced(moment(last_use.time), "on", tenantLink(last_use.tenant)) : "–") },
      { title: "What it covers, and why", cell: (rule) => prose(`${rule.covers}: ${rule.fault}`) },
    ],
    rules,
    "None is known.",
  ),
];

/** Who may do what. @returns {import("./dom.js").Page} */
export function accessPage() {
  const root = h("div", { className: "stack" });
  return {
    root,
    async refresh() {
      const [tokens, issuers, rules] = await Promise.all([getNamedTokens().catch(refusal), getIssuers().catch(refusal), getClients().catch(refusal)]);
      show(root, cardOf("Named tokens", tokens, tokensTable), cardOf("Issuers", issuers, issuersTable), cardOf("Clients that can lose data", rules, clientsTable));
    },
  };
}
