// Requests to the node, and the token that they carry.

const REQUEST_TIMEOUT_MS = 5000;
/** These have up to 19 digits, which a JavaScript number would round. */
const AMOUNT_FIELDS = ["amount", "credit_limit", "receive_amount"];

/** `role` is "operator", "client", or null without a token. */
export const session = { token: "", role: null };

/** A browser's own errors can have a `code` too, which must not pass for the node's. */
function throwConnectionError() {
  throw new Error("the request failed or timed out");
}

/** An error has a `code` only if the node sent it. */
export async function fetchText(path, token = session.token) {
  const headers = token ? { authorization: `Bearer ${token}` } : {};
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) }).catch(throwConnectionError);
  if (response.ok) return response.text().catch(throwConnectionError);
  const { code, message } = await response.json().catch(() => ({ message: `HTTP status ${response.status}` }));
  throw Object.assign(new Error(message), { code });
}

export const parseJson = (text) => JSON.parse(text, (key, value, context) => (AMOUNT_FIELDS.includes(key) ? context.source : value));
export const fetchJson = async (path) => parseJson(await fetchText(path));

export function signOut() {
  Object.assign(session, { token: "", role: null });
}

/** Returns false, and leaves the session as it is, if the node refuses `token`. */
export async function signIn(token) {
  // fetch throws for other characters in a header.
  if (!/^[ -~]+$/.test(token)) return false;
  for (const [role, path] of Object.entries({ operator: "v1/flags", client: "v1/overview" })) {
    try {
      await fetchText(path, token);
      Object.assign(session, { token, role });
      return true;
    } catch (error) {
      if (error.code !== "unauthorized") throw error;
    }
  }
  return false;
}

/** Returns the labels and the value of each sample of one metric. */
export function parseMetric(metrics, name) {
  return [...metrics.matchAll(new RegExp(`^${name}(?:\\{(.*)\\})? (\\S+)$`, "gm"))].map(([, labels, value]) => ({
    ...Object.fromEntries([...(labels ?? "").matchAll(/(\w+)="([^"]*)"/g)].map((match) => match.slice(1))),
    value: Number(value),
  }));
}
