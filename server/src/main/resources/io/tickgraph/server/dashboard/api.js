// Requests to the coordinator that served the page. The token stays in this tab's session storage.

const TOKEN_KEY = "tickgraph.token";
const TIMEOUT_MILLIS = 10_000;

export class UnauthorizedError extends Error {}

export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

export function storeToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

export function deleteToken() {
  sessionStorage.removeItem(TOKEN_KEY);
}

export async function fetchJson(path) {
  const response = await fetch(`api/v1/${path}`, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
    signal: AbortSignal.timeout(TIMEOUT_MILLIS),
  });
  const body = await response.json();
  if (!response.ok) {
    throw response.status === 401 ? new UnauthorizedError(body.error) : new Error(body.error);
  }
  return body;
}
