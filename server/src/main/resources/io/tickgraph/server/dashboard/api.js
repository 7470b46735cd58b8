// Requests to the coordinator that served the page. The token stays in this tab's session storage.

const TOKEN_KEY = "tickgraph.token";
const TIMEOUT_MILLIS = 10_000;

export const NO_RESPONSE_CAUSE = "the coordinator has not responded";

export class UnauthorizedError extends Error {}

export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

export function storeToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

/** Also deletes the selection of counters, whose names are data of the cluster. */
export function deleteToken() {
  sessionStorage.clear();
}

/** The messages of fetch, such as "Failed to fetch", name no cause. */
function translateNetworkError(error) {
  throw new Error(error.name === "TimeoutError" ? NO_RESPONSE_CAUSE : "the coordinator is unreachable", { cause: error });
}

export async function fetchJson(path) {
  const response = await fetch(`api/v1/${path}`, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
    signal: AbortSignal.timeout(TIMEOUT_MILLIS),
  }).catch(translateNetworkError);
  const body = await response.json().catch(translateNetworkError);
  if (!response.ok) {
    throw response.status === 401 ? new UnauthorizedError(body.error) : new Error(body.error);
  }
  return body;
}
