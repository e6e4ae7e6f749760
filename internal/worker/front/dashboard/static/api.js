// The administration API, as package api defines it.

/**
 * @typedef {{name: string, commits_per_s: number}} HotTenant
 * @typedef {{name: string, role: string, state: string, slow?: string, url: string, domain: string,
 *   open_tenants: number, standing_by: number, commits_per_s: number, p50_ms: number, p99_ms: number,
 *   cpu_cores: number, repairing: number, moving: number, hottest?: HotTenant[]}} ClusterNode
 * @typedef {{what: string, do: string}} Problem
 * @typedef {{redundant: boolean, summary: string, zone_summary: string, problems: Problem[], hints?: Problem[]}} Status
 * @typedef {{name: string, migrations: number, stuck?: string[], limits: Record<string, number>}} Group
 * @typedef {{group: string, branch?: boolean, expires_at?: string}} Kind
 * @typedef {Kind & {name: string, id: string, state: string, lease: number, writer: string, standbys: string[],
 *   txid: number, size_bytes: number, limits: Record<string, number>, usage?: Usage, held?: string, lone_pragmas?: string[], stale?: boolean,
 *   writes_refused?: string}} Tenant
 * @typedef {{requests: number, rows_read: number, rows_written: number, cpu_us: number, time_us: number, bytes: number}} Usage
 * @typedef {Usage & {name: string}} TopTenant
 * @typedef {{seconds: number, tenants: TopTenant[], silent_workers?: string[]}} Top
 * @typedef {{running: {id: string, sql?: string, seconds: number}[], slowest: {sql: string, count: number, max_ms: number}[]}} Activity
 * @typedef {Kind & {name: string, state: string, writer?: string, size_bytes: number, stale?: boolean,
 *   held?: string, writes_refused?: string}} TenantEntry
 * @typedef {{time: string, lease: number, writer: string}} Handover
 */

const tokenKey = "paddock-token";
const timeoutMs = 12_000;

export const refreshMs = 2000;
/** Figures count as old once they have missed three refreshes. */
export const staleMs = 3 * refreshMs;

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
  if (response.ok) return response.json();
  const body = await response.json().catch(() => undefined); // a gateway may have answered
  const refusal = new Refusal(response.status, body?.message || `HTTP status ${response.status}`);
  if (body?.code === "FORBIDDEN") forbidden.set(attempt, refusal);
  throw refusal;
}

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

/** @type {(name: string) => Promise<Tenant>} */
export const getTenant = (name) => get(`tenants/${encodeURIComponent(name)}`);

/** @type {(name: string) => Promise<Handover[]>} */
export const getHandovers = async (name) => (await get(`tenants/${encodeURIComponent(name)}/handovers`)).handovers;

/** @type {(name: string) => Promise<Activity>} */
export const getActivity = (name) => get(`tenants/${encodeURIComponent(name)}/activity`);

/** @returns {Promise<Top>} */
export const getTop = () => get("top");
