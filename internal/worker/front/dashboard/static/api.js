// The administration API, as package api defines it.

/**
 * @typedef {{name: string, commits_per_s: number}} HotTenant
 * @typedef {{name: string, role: string, state: string, slow?: string, trouble?: string, url: string, domain: string,
 *   open_tenants: number, standing_by: number, commits_per_s: number, p50_ms: number, p99_ms: number,
 *   cpu_cores: number, repairing: number, moving: number, hottest?: HotTenant[],
 *   loans?: {lent: number, recalled: number, lost: number}}} ClusterNode
 * @typedef {{what: string, do: string}} Problem
 * @typedef {{redundant: boolean, summary: string, zone_summary: string, problems: Problem[], hints?: Problem[],
 *   encryption?: GroupEncryption[], key_backups?: {where: string, current: boolean, lost?: {count: number}}[], earlier_keys?: {free: boolean, summary: string}[]}} Status
 * @typedef {{name: string, migrations: number, stuck?: string[], limits: Record<string, number>}} Group
 * @typedef {{group: string, branch?: boolean, expires_at?: string}} Kind
 * @typedef {Kind & {name: string, id: string, state: string, lease: number, writer: string, standbys: string[],
 *   txid: number, size_bytes: number, limits: Record<string, number>, usage?: Usage, held?: string, lone_pragmas?: string[], stale?: boolean,
 *   writes_refused?: string, legal_hold?: LegalHold}} Tenant
 * @typedef {{requests: number, rows_read: number, rows_written: number, cpu_us: number, time_us: number, bytes: number}} Usage
 * @typedef {Usage & {name: string}} TopTenant
 * @typedef {{seconds: number, tenants: TopTenant[], silent_workers?: string[]}} Top
 * @typedef {{running: {id: string, sql?: string, seconds: number}[], slowest: {sql: string, count: number, max_ms: number}[]}} Activity
 * @typedef {Kind & {name: string, state: string, writer?: string, size_bytes: number, stale?: boolean,
 *   held?: string, writes_refused?: string}} TenantEntry
 * @typedef {{time: string, lease: number, writer: string}} Handover
 * @typedef {{tenant: string, reason: string, since: string}} LegalHold
 * @typedef {{name: string, group?: string, time: string, keep_until?: string, deleted?: boolean, state?: string, proof?: {sha256: string}}} Tag
 * @typedef {{name: string, group: string, deleted_at: string, kept_until: string, size_bytes: number, only_tags?: boolean}} DeletedTenant
 * @typedef {{group: string, kms?: string, counted: boolean, left: {plain?: number, workers?: string[], trouble?: string}, rewrapping: boolean,
 *   clear_at?: string, summary: string}} GroupEncryption
 * @typedef {{encryption?: "converting" | "plain_history" | "encrypted", kms?: string, own?: boolean,
 *   state?: string, trouble?: string, shredded_at?: string, plain_before?: boolean}} KeyCheck
 * @typedef {{stores: string[], state: string, weight: number, slots: number, target_slots: number, used_bytes: number, free_bytes: number}} StoreGroup
 * @typedef {{name: string, scopes: string[], created?: string}} NamedToken
 * @typedef {{url: string, audience: string, tenant_claim?: string, allow?: string[], rights_claim?: string, schema?: boolean,
 *   scope_claim?: string, scopes?: string[], fetched: string}} Issuer
 * @typedef {{name: string, covers: string, fault: string, refused: boolean, last_use?: {time: string, tenant: string}}} ClientRule
 */

const tokenKey = "paddock-token";
const timeoutMs = 12_000;

export const refreshMs = 2000;
/** Figures count as old once they have missed three refreshes. */
export const staleMs = 3 * refreshMs;

/** How long an answer of {@link seldom} is used. */
const seldomMs = 10_000;

/** How far the cluster's clock is ahead of the browser's, to within a second or two. */
let skewMs = 0;

/** The milliseconds until a time of the cluster's, whatever the browser's clock says. @type {(time: string) => number} */
export const msUntil = (time) => Date.parse(time) - Date.now() - skewMs;

/** The token lasts as long as the tab, and never enters a URL. */
export const session = {
  token: () => sessionStorage.getItem(tokenKey),
  signIn: (/** @type {string} */ token) => sessionStorage.setItem(tokenKey, token),
  signOut: () => sessionStorage.removeItem(tokenKey),
};

export class Refusal extends Error {
  /**
   * @param {number} status
   * @param {string} message
   */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** For `catch`: gives a value in place of one that the token may not read. @type {<T>(value: T) => (error: Error) => T} */
export const ifForbidden = (value) => (error) => {
  if (error instanceof Refusal && error.status === 403) return value;
  throw error;
};

/** For `catch`: gives the refusal of one call, so that the rest of a page can be shown. @type {(error: Error) => Refusal} */
export function refusal(error) {
  if (error instanceof Refusal && error.status !== 401) return error;
  throw error;
}

/** A token's scopes never change, and each refusal is an event in the audit log. @type {Map<string, Refusal>} */
const forbidden = new Map();

/** @param {string} path */
async function get(path) {
  const attempt = `${session.token()} ${path}`;
  if (forbidden.has(attempt)) throw forbidden.get(attempt);
  const response = await fetch(`../v1/${path}`, {
    headers: { Authorization: `Bearer ${session.token()}` },
    signal: AbortSignal.timeout(timeoutMs),
  }).catch((/** @type {Error} */ cause) => {
    throw new Error(cause.name === "TimeoutError" ? "no answer came in time" : "this worker can't be reached", { cause });
  });
  skewMs = Date.parse(response.headers.get("Date") ?? "") - Date.now() || skewMs;
  if (response.ok) return response.json();
  const body = await response.json().catch(() => undefined); // a gateway may have answered
  const refused = new Refusal(response.status, body?.message || `HTTP status ${response.status}`);
  if (body?.code === "FORBIDDEN") forbidden.set(attempt, refused);
  throw refused;
}

/** @type {Map<string, {until: number, answer: ReturnType<typeof get>}>} */
const recent = new Map();

/** Is `get`, for what costs more or seldom changes. It asks again at once after a failure. @param {string} path */
function seldom(path) {
  const known = recent.get(path);
  if (known && performance.now() < known.until) return known.answer;
  const answer = get(path);
  recent.set(path, { until: performance.now() + seldomMs, answer });
  answer.catch(() => recent.delete(path));
  return answer;
}

/** Has every call asked anew, as for another page or token. */
export const forgetAnswers = () => recent.clear();

/** @type {(kind: "tenants" | "groups", name: string) => string} */
const pathOf = (kind, name) => `${kind}/${encodeURIComponent(name)}`;

/** @returns {Promise<Status>} */
export const getStatus = () => get("status");

/** @returns {Promise<ClusterNode[]>} */
export const getNodes = async () => (await get("nodes")).nodes;

/** @type {(prefix: string, after: string) => Promise<{tenants: TenantEntry[], next: string}>} */
export const getTenants = (prefix, after) => get(`tenants?${new URLSearchParams({ prefix, after, limit: "50" })}`);

/** @returns {Promise<{concurrent?: boolean}>} */
export const getSettings = () => get("settings");

/** @returns {Promise<Group[]>} */
export const getGroups = async () => (await get("groups")).groups;

/** The names of the groups that may have tags, deleted ones too. @returns {Promise<string[]>} */
export async function getTaggedGroups() {
  const { groups, deleted_with_tags = [] } = await get("groups");
  return [...groups.map((/** @type {Group} */ group) => group.name), ...deleted_with_tags];
}

/** @type {(name: string) => Promise<Tenant>} */
export const getTenant = (name) => get(pathOf("tenants", name));

/** @type {(name: string) => Promise<Handover[]>} */
export const getHandovers = async (name) => (await get(`${pathOf("tenants", name)}/handovers`)).handovers;

/** @type {(name: string) => Promise<Activity>} */
export const getActivity = (name) => get(`${pathOf("tenants", name)}/activity`);

/** @returns {Promise<Top>} */
export const getTop = () => get("top");

/** @type {(name: string) => Promise<Group>} */
export const getGroup = (name) => get(pathOf("groups", name));

/** @type {(group: string) => Promise<GroupEncryption>} */
export const getEncryption = (group) => seldom(`${pathOf("groups", group)}/encryption`);

/** @type {(group: string) => Promise<{retention_s: number, inherited?: boolean}>} */
export const getRetention = (group) => seldom(`${pathOf("groups", group)}/retention`);

/** @type {(kind: "tenants" | "groups", name: string) => Promise<Tag[]>} */
export const getTags = async (kind, name) => (await seldom(`${pathOf(kind, name)}/tags`)).tags;

/** @type {(tenant: string) => Promise<KeyCheck>} */
export const checkKey = (tenant) => seldom(`${pathOf("tenants", tenant)}/key/check`);

/** @returns {Promise<LegalHold[]>} */
export const getLegalHolds = async () => (await seldom("legal-holds")).holds;

/** @returns {Promise<{tenants: DeletedTenant[], next?: string}>} */
export const getDeleted = () => seldom("deleted");

/** @returns {Promise<StoreGroup[]>} */
export const getStoreGroups = async () => (await get("store-groups")).groups ?? [];

/** @returns {Promise<NamedToken[]>} */
export const getNamedTokens = async () => (await get("tokens/named")).tokens ?? [];

/** @returns {Promise<Issuer[]>} */
export const getIssuers = async () => (await get("issuers")).issuers;

/** @returns {Promise<ClientRule[]>} */
export const getClients = async () => (await seldom("clients")).clients;
