// Signs requests with SigV4, and shows the answers.

const TIMEOUT_MS = 60_000;
// Proofs are not checked again unasked, since that is work for the nodes.
const OUTDATED_AFTER_MS = 60_000;

const element = (id) => document.getElementById(id);
const bytes = (text) => new TextEncoder().encode(text);
const hex = (buffer) => Array.from(new Uint8Array(buffer), (it) => it.toString(16).padStart(2, "0")).join("");
const sha256 = async (text) => hex(await crypto.subtle.digest("SHA-256", bytes(text)));
const hmacKey = (raw) => crypto.subtle.importKey("raw", raw, { name: "HMAC", hash: "SHA-256" }, false, ["sign"]);
const hmac = (key, text) => crypto.subtle.sign("HMAC", key, bytes(text));
const encode = (text) => encodeURIComponent(text).replace(/[!'()*]/g, (it) => `%${hex(bytes(it)).toUpperCase()}`);

// The key's id, and its secret in a form that can sign but cannot be read.
let signer;
// The latest request. The answer to an earlier one is dropped.
let latest;

async function signedHeaders(method, path, query) {
  const time = new Date().toISOString().replace(/[-:]|\.\d+/g, "");
  const scope = [time.slice(0, 8), "us-east-1", "s3", "aws4_request"];
  const headers = { "x-amz-content-sha256": await sha256(""), "x-amz-date": time };
  const signed = Object.entries({ host: location.host, ...headers });
  const names = signed.map(([name]) => name).join(";");
  const request = [method, path, query, ...signed.map((it) => it.join(":")), "", names, await sha256("")];
  let key = signer.secret;
  for (const part of scope) key = await hmacKey(await hmac(key, part));
  const text = ["AWS4-HMAC-SHA256", time, scope.join("/"), await sha256(request.join("\n"))].join("\n");
  const credential = [signer.id, ...scope].join("/");
  const signature = hex(await hmac(key, text));
  return { ...headers, authorization: `AWS4-HMAC-SHA256 Credential=${credential}, SignedHeaders=${names}, Signature=${signature}` };
}

async function send(method, path, parameters) {
  const query = Object.keys(parameters).sort().map((name) => `${name}=${encode(parameters[name])}`).join("&");
  const options = { method, headers: await signedHeaders(method, path, query), cache: "no-store", signal: AbortSignal.timeout(TIMEOUT_MS) };
  const response = await fetch(`${path}?${query}`, options).catch(() => {
    throw new Error("the gateway is not answering");
  });
  const text = await response.text();
  if (response.ok) return text;
  const message = new DOMParser().parseFromString(text, "text/html").querySelector("error > message");
  throw Object.assign(new Error(message?.textContent ?? `the gateway answered ${response.status}`), { status: response.status });
}

// Anyone can send a link with any fragment, so it only ever chooses what is shown.
async function fetchView() {
  const wanted = (name) => new URLSearchParams(location.hash.slice(1)).get(name) ?? "";
  const views = new Map([
    ["keys", ["/", { "access-keys": "", format: "html" }]],
    ["statement", ["/", { statement: wanted("period"), format: "html" }]],
  ]);
  const files = [`/${encode(wanted("bucket"))}`, { overview: "", prefix: wanted("prefix"), after: wanted("after") }];
  const html = await send("GET", ...(views.get(wanted("view")) ?? files));
  return new DOMParser().parseFromString(html, "text/html").body.childNodes;
}

function complain(problem, lead = "This cannot be shown") {
  element("trouble").hidden = !problem;
  element("trouble").textContent = problem ? `${lead}: ${problem}.` : "";
}

function showSignedIn(isSignedIn) {
  element("sign-in").hidden = isSignedIn;
  for (const link of document.querySelectorAll(".signed-in")) link.hidden = !isSignedIn;
}

async function show() {
  if (!signer) return;
  const request = (latest = { began: Date.now() });
  element("view").textContent = "Loading…";
  const outcome = await fetchView().catch((error) => error);
  if (request !== latest) return;
  const hasFailed = outcome instanceof Error;
  complain(hasFailed && outcome.message);
  element("view").replaceChildren(...(hasFailed ? [] : outcome));
  element("checked")?.append(new Date(request.began).toLocaleString());
  if (outcome.status === 403) signer = undefined;
  showSignedIn(Boolean(signer));
}

// The new secret never crosses the network: the gateway derives it in the same way.
async function issueKey(form) {
  const fields = [...new FormData(form)].filter(([, value]) => value);
  const id = JSON.parse(await send("POST", "/", { "access-keys": "", ...Object.fromEntries(fields) })).access_key_id;
  const secret = hex(await hmac(signer.secret, `lanternvault access key ${id}`)).slice(0, 40);
  const variables = { AWS_ENDPOINT_URL: location.origin, AWS_ACCESS_KEY_ID: id, AWS_SECRET_ACCESS_KEY: secret };
  await show();
  // It is shown even if the list could not be fetched again, since there is no second chance.
  const notice = element("issued-template").content.cloneNode(true);
  notice.querySelector("pre").textContent = Object.entries(variables).map((it) => `export ${it.join("=")}`).join("\n");
  if (signer) element("view").prepend(notice);
}

async function revokeKey(id) {
  if (!confirm(`Revoke ${id}? This cannot be undone.`)) return;
  await send("DELETE", "/", { "access-keys": "", id });
  await show();
}

async function downloadStatement(period) {
  const csv = await send("GET", "/", { statement: period, format: "csv" });
  const href = URL.createObjectURL(new Blob([csv], { type: "text/csv" }));
  Object.assign(document.createElement("a"), { href, download: `statement-${period}.csv` }).click();
  setTimeout(() => URL.revokeObjectURL(href), TIMEOUT_MS);
}

// A second click must not do it twice.
async function act(button, action) {
  button.disabled = true;
  await action().catch((error) => {
    complain(error.message, "That did not work");
    element("trouble").scrollIntoView();
  });
  button.disabled = false;
}

// It goes by the wall clock, since timers stand still while a laptop sleeps.
function markIfOutdated() {
  if (!element("outdated") || Date.now() - latest.began < OUTDATED_AFTER_MS) return;
  element("outdated").hidden = false;
  for (const mark of document.querySelectorAll(".proofs .good")) mark.className = "idle";
}

element("sign-in").addEventListener("submit", async (event) => {
  event.preventDefault();
  const secret = await hmacKey(bytes(`AWS4${element("secret").value.trim()}`));
  signer = { id: element("key-id").value.trim(), secret };
  element("secret").value = "";
  await show();
});
element("view").addEventListener("click", ({ target }) => {
  if (target.matches(".again")) show();
  if (target.matches(".revoke")) act(target, () => revokeKey(target.value));
  if (target.matches(".csv")) act(target, () => downloadStatement(target.value));
});
element("view").addEventListener("submit", (event) => {
  event.preventDefault();
  act(event.target.querySelector("button"), () => issueKey(event.target));
});
addEventListener("hashchange", show);
// A browser may keep a page that was left, and bring it back.
addEventListener("pagehide", () => {
  signer = latest = undefined;
  element("view").replaceChildren();
  showSignedIn(false);
});
setInterval(markIfOutdated, 1000);

if (!isSecureContext) {
  element("sign-in").hidden = true;
  complain("anyone on the way could alter this page and take your key, so open it over HTTPS, or on the gateway's own machine");
}
