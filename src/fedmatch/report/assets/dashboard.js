// Text from servers and sites is assigned only through textContent, never parsed as HTML.
const POLL_MILLISECONDS = 1000;
const STALE_SECONDS = 15;
const STATE_TIMEOUT_MILLISECONDS = 4000;
const COMMAND_TIMEOUT_MILLISECONDS = 120_000;
const MAX_LINKS_BYTES = 500_000; // In Base64, this fits the server's limit of 1 MiB per request.
const UNFINISHED_STATES = ["paused", "running", "queued"];
const UNREACHABLE = "The dashboard process does not answer. If it has ended, start `fedmatch dashboard` again and open its new URL.";

const getElement = (id) => document.getElementById(id);
const compareNames = new Intl.Collator("en", { numeric: true }).compare;
const timeFormat = new Intl.DateTimeFormat(undefined, { month: "short", day: "numeric", hour: "2-digit", minute: "2-digit", hourCycle: "h23" });
const listRunSites = (run) => [run.protein_site, run.rna_site];
const form = getElement("submission");
let latestState = null;
let latestStateTime = null;
/** While the message shows an UnavailableError: the request's `sites`, and the `outages` of the last poll. */
let unconfirmedRequest = null;

class UnavailableError extends Error {}

async function sendRequest(path, options, timeoutMilliseconds = COMMAND_TIMEOUT_MILLISECONDS) {
  const reportUnreachable = () => Promise.reject(new UnavailableError(UNREACHABLE));
  const response = await fetch(path, { ...options, signal: AbortSignal.timeout(timeoutMilliseconds) }).catch(reportUnreachable);
  const text = await response.text().catch(reportUnreachable);
  if (!response.ok) throw response.status === 503 ? new UnavailableError(text) : new Error(text);
  return JSON.parse(text);
}

function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

function showNotice(id, state, text) {
  const notice = getElement(id);
  setText(notice.querySelector("span"), text);
  notice.dataset.state = state;
  notice.hidden = !text;
}

/** Gives `parent` one child per item. Existing children are kept, and with them the focus and the selection. */
function updateChildren(parent, items, createChild, updateChild) {
  const children = new Map([...parent.children].map((child) => [child.dataset.id, child]));
  const ids = new Set(items.map((item) => item.id));
  for (const [id, child] of children) if (!ids.has(id)) child.remove();
  let nextChild = parent.firstElementChild;
  for (const item of items) {
    const child = children.get(item.id) ?? createChild(item);
    child.dataset.id = item.id;
    updateChild(child, item);
    if (child === nextChild) nextChild = child.nextElementSibling;
    else parent.insertBefore(child, nextChild);
  }
}

/** Returns a test for the text of a row. A node's name or a seed matches only as a whole, so rna-1 excludes rna-10. */
function createFilter() {
  const { sites = [], shards = [] } = latestState.nodes.value ?? {};
  const runSites = (latestState.runs.value?.statuses ?? []).flatMap(listRunSites);
  const names = new Set([...latestState.server_names, ...runSites, ...[...sites, ...shards].map(({ name }) => name)]);
  const terms = getElement("filter").value.toLowerCase().replace(/\s+/g, " ").match(/seed \d+|\S+/g) ?? [];
  return (text) => {
    const words = text.match(/seed \d+|[\w-]+/g) ?? [];
    return terms.every((term) => (names.has(term) || term.startsWith("seed ") ? words : text).includes(term));
  };
}

/** Shows the `rows` that match the filter. A row maps each data-field of the table's template to its text. */
function renderTable(id, rows) {
  const createRow = () => getElement(`${id}-row`).content.firstElementChild.cloneNode(true);
  const updateRow = (element, row) => {
    for (const field of element.querySelectorAll("[data-field]")) setText(field, String(row[field.dataset.field]));
    element.querySelector(".badge").dataset.state = row.warning ? "inconclusive" : row.state;
    element.querySelector("a")?.setAttribute("href", `runs/${encodeURIComponent(row.id)}/report`);
  };
  const scratchRow = createRow();
  for (const button of scratchRow.querySelectorAll("button")) button.remove();
  const getRowText = (row) => {
    updateRow(scratchRow, row);
    return [...scratchRow.cells].map((cell) => cell.textContent).join(" ").toLowerCase();
  };
  const matchesFilter = createFilter();
  updateChildren(getElement(id), rows.filter((row) => matchesFilter(getRowText(row))), createRow, updateRow);
}

/** Returns `items` with those in one of `states` first. Both groups keep their order. */
function prioritizeStates(items, states) {
  return [...items].sort((first, second) => states.includes(second.state) - states.includes(first.state));
}

function sortNodes(nodes) {
  const nodesByName = [...nodes].sort((first, second) => compareNames(first.name, second.name));
  return prioritizeStates(nodesByName, ["offline", "failed", "partial"]);
}

function countStates(items, ...states) {
  return items.filter((item) => states.includes(item.state)).length;
}

function formatDuration(seconds) {
  if (seconds < 120) return `${seconds.toFixed(1)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}

const listAtlases = (runId) => latestState.atlas_runs.value?.[runId] ?? [];

/** A run of an atlas also transfers labels, so its atlas can show it as paused after it has succeeded. */
function describeRun(run) {
  const pauses = run.state === "succeeded" ? listAtlases(run.run_id).filter(({ pause_reason }) => pause_reason) : [];
  const pauseTexts = pauses.map(({ atlas, pause_reason }) => `Matched, but atlas ${atlas} waits for its labels: ${pause_reason}`);
  const isUnfinished = UNFINISHED_STATES.includes(run.state);
  const isCancelling = isUnfinished && run.is_cancel_requested;
  const waitingFor = run.waiting_for.length > 0 && `waiting for ${run.waiting_for.join(" and ")}`;
  const unmatched = run.has_unmatched_selection && `Unmatched: ${[...run.unmatched_lineages, ...run.unmatched_populations].join("; ")}`;
  const isOwn = run.researcher === document.body.dataset.researcher;
  return {
    id: run.run_id,
    name: run.name ?? "",
    filters: run.filters.map((text) => `where ${text}`).join("\n"),
    protein: [run.protein_site, run.protein_dataset].filter(Boolean).join("/"),
    rna: [run.rna_site, run.rna_dataset].filter(Boolean).join("/"),
    seed: `seed ${run.seed}`,
    state: pauses.length > 0 ? "paused" : run.state,
    progress: [isCancelling && "cancellation requested", waitingFor].filter(Boolean).join(", "),
    warning: run.warning ? "inconclusive" : run.has_unmatched_selection ? "partly unmatched" : "",
    reason: [...pauseTexts, run.reason, run.warning, unmatched, run.notice].filter(Boolean).join("\n"),
    rounds: run.rounds,
    duration: formatDuration(run.run_seconds),
    submission: timeFormat.format(run.submitted_at * 1000),
    researcher: run.researcher,
    resume: run.state === "paused" && !isCancelling ? "Resume" : "",
    cancel: isUnfinished && isOwn ? (isCancelling ? "Repeat cancellation" : "Cancel") : "",
  };
}

function renderRuns(runs) {
  const rows = runs.map(describeRun);
  renderTable("runs", prioritizeStates(rows, UNFINISHED_STATES));
  setText(getElement("active-count"), String(countStates(runs, "queued", "running")));
  // An atlas can wait for a run that has succeeded too long ago to be listed.
  const atlasIds = Object.keys(latestState.atlas_runs.value ?? {}).filter((id) => listAtlases(id).some(({ pause_reason }) => pause_reason));
  const listedIds = new Set(rows.map(({ id }) => id));
  setText(getElement("paused-count"), String(countStates(rows, "paused") + atlasIds.filter((id) => !listedIds.has(id)).length));
}

function renderDatasetOptions(side, sites) {
  const options = sites.flatMap((site) =>
    site.datasets
      .filter((dataset) => dataset.side === side)
      .map((dataset) => ({ id: `${site.name}/${dataset.name}`, suffix: site.state === "offline" ? " (offline)" : "" })),
  );
  // A selected dataset that is withdrawn stays listed, so that a run is never submitted for another one by accident.
  const select = form.elements[side];
  if (select.value && !options.some(({ id }) => id === select.value)) {
    options.push({ id: select.value, suffix: " (unavailable)" });
  }
  options.sort((first, second) => compareNames(first.id, second.id));
  updateChildren(select, options, ({ id }) => new Option("", id), (option, item) => setText(option, item.id + item.suffix));
}

function renderNodes({ sites, shards }) {
  const describeDataset = (dataset) =>
    `${dataset.name} (${dataset.side === "rna" ? "RNA" : "protein"}, about ${dataset.cell_count.toLocaleString()} cells` +
    `${dataset.lineages.length ? ": " : ""}${dataset.lineages.join(", ")})`;
  renderTable(
    "sites",
    sortNodes(sites).map(({ name, state, datasets, is_researcher_listed, worker_counts: [readyCount, expectedCount] }) => ({
      id: name,
      state,
      datasets: is_researcher_listed ? datasets.map(describeDataset).join(", ") : "Its policy does not list you",
      workers: expectedCount ? `${readyCount} of ${expectedCount}` : "",
    })),
  );
  renderTable("shards", sortNodes(shards).map(({ name, state, server }) => ({ id: name, state, server })));
  setText(getElement("site-count"), `${countStates(sites, "online", "partial")} of ${sites.length}`);
  setText(getElement("shard-count"), `${countStates(shards, "busy")} of ${shards.length}`);
  for (const side of ["protein", "rna"]) renderDatasetOptions(side, sites);
  const isUnlisted = sites.length > 0 && !sites.some((site) => site.is_researcher_listed);
  const advice = `No site's policy lists ${document.body.dataset.researcher}, so you see no dataset and no run of others. Ask the stewards to add you to "researchers".`;
  showNotice("unlisted", "partial", isUnlisted ? advice : "");
}

function renderServers(servers) {
  const describeServer = ({ name, state, site_count, shard_count }) => ({ id: name, state, sites: site_count ?? "", shards: shard_count ?? "" });
  renderTable("servers", sortNodes(servers).map(describeServer));
  setText(getElement("server-count"), `${countStates(servers, "online")} of ${servers.length}`);
}

function renderState({ runs, nodes, atlas_runs, server_names }) {
  if (runs.value) renderRuns(runs.value.statuses);
  const warning = runs.value?.warning ?? (atlas_runs.error && `runs may be paused for an atlas: ${atlas_runs.error}`);
  showNotice("runs-warning", "partial", warning && !runs.error ? `Warning: ${warning}` : "");
  if (nodes.value) renderNodes(nodes.value);
  if (nodes.error) renderServers(server_names.map((name) => ({ name, state: "offline" })));
  else if (nodes.value) renderServers(nodes.value.servers);
}

function showConnectionProblem(text) {
  showNotice("connection", "offline", text);
  document.body.classList.toggle("is-stale", Boolean(text));
}

function describeConnectionProblem({ runs, nodes }) {
  const error = nodes.error ?? runs.error;
  const ageSeconds = Math.max(runs.age_seconds ?? 0, nodes.age_seconds ?? 0);
  const staleness = ageSeconds ? ` The tables are up to ${formatDuration(ageSeconds)} old.` : "";
  const subject = nodes.error ? "No server answers" : "The list of runs cannot be updated";
  if (error) return `${subject}; retrying.${staleness}\n${error}`;
  return ageSeconds > STALE_SECONDS ? `Waiting for the servers.${staleness}` : "";
}

/** Returns what is unreachable among the things that a request for `sites` can depend on. */
function listOutages(sites) {
  const { servers = [], sites: knownSites = [] } = latestState.nodes.value ?? {};
  const nodes = [...servers, ...knownSites.filter(({ name }) => sites.includes(name))];
  const names = nodes.filter(({ state }) => state !== "online").map(({ name }) => name);
  return getElement("connection").hidden ? names : [...names, "the connection"];
}

function replaceOutdatedError() {
  if (!unconfirmedRequest) return;
  const outages = listOutages(unconfirmedRequest.sites);
  const recovered = unconfirmedRequest.outages.filter((name) => !outages.includes(name));
  unconfirmedRequest.outages = outages;
  if (recovered.length > 0) {
    showMessage("partial", `Available again: ${recovered.join(", ")}. Repeat your last request unless the list shows its effect.`);
  }
}

function showMessage(state, text) {
  unconfirmedRequest = null;
  showNotice("message", state, text);
}

async function pollState() {
  try {
    if (!document.hidden) {
      latestState = await sendRequest("state", {}, STATE_TIMEOUT_MILLISECONDS);
      latestStateTime = Date.now();
      renderState(latestState);
      showConnectionProblem(describeConnectionProblem(latestState));
    }
  } catch (error) {
    const age = latestStateTime && ` The tables are ${formatDuration((Date.now() - latestStateTime) / 1000)} old.`;
    showConnectionProblem(error.message + (age ?? ""));
    for (const tile of document.querySelectorAll(".tiles dd")) setText(tile, "–");
  }
  replaceOutdatedError();
  const isLoading = latestState && [latestState.runs, latestState.nodes].some(({ value, error }) => !value && !error);
  setTimeout(pollState, isLoading ? POLL_MILLISECONDS / 5 : POLL_MILLISECONDS);
}

/** Disables `button` while `action` runs, then shows the text that it returns or its error. It concerns `sites`. */
async function performAction(button, sites, action) {
  button.disabled = true;
  showMessage("running", "Waiting for the servers…");
  try {
    showMessage("running", await action());
  } catch (error) {
    const isUnconfirmed = error instanceof UnavailableError;
    const advice = `\nThis request failed on ${timeFormat.format(Date.now())} and is not repeated automatically.`;
    showMessage("failed", error.message + (isUnconfirmed ? advice : ""));
    if (isUnconfirmed) unconfirmedRequest = { sites, outages: listOutages(sites) };
  }
  button.disabled = false;
}

async function encodeFile(file) {
  // A browser refuses to read a file that has changed since it was chosen.
  const reportChange = () => Promise.reject(new Error(`${file.name} has changed or moved. Choose the file again.`));
  const content = await file.arrayBuffer().catch(reportChange);
  return btoa(Array.from(new Uint8Array(content), (byte) => String.fromCharCode(byte)).join(""));
}

async function submitRun() {
  const { protein, rna, run_name, seed, sample_size, links: linksInput, accept_conflicting_links } = form.elements;
  const [protein_site, protein_dataset] = protein.value.split("/");
  const [rna_site, rna_dataset] = rna.value.split("/");
  const [file] = linksInput.files;
  if (file?.size > MAX_LINKS_BYTES) throw new Error(`${file.name} is larger than ${MAX_LINKS_BYTES} bytes`);
  const body = JSON.stringify({
    protein_site,
    protein_dataset,
    rna_site,
    rna_dataset,
    name: run_name.value,
    seed: seed.value,
    sample_size: sample_size.value,
    links_file_name: file?.name,
    links_file: file && (await encodeFile(file)),
    accept_conflicting_links: accept_conflicting_links.checked,
  });
  const { run, links } = await sendRequest("runs", { method: "POST", body });
  const unlinkedMarkers = links.unlinked_markers.join(", ") || "none";
  const ending = UNFINISHED_STATES.includes(run.state) ? "" : ` It has already ended as ${run.state}.`;
  const isNamesake = (other) => other.name === run.name && other.researcher === run.researcher && other.run_id !== run.run_id;
  const ambiguity = run.name && latestState.runs.value?.statuses.some(isNamesake) ? ` Another of your runs is named ${run.name}, so commands need the id.` : "";
  return `Submitted run ${run.run_id} with ${links.links.length} links.${ending}${ambiguity} Markers left unlinked: ${unlinkedMarkers}.`;
}

async function commandRun(runId, action) {
  const { run } = await sendRequest(`runs/${runId}/${action}`, { method: "POST" });
  if (!UNFINISHED_STATES.includes(run.state)) return `Run ${runId} has ended as ${run.state}.`;
  if (action === "cancel") return `Run ${runId} has stopped. It ends as cancelled once both sites have heard of it.`;
  return `Run ${runId} is retried now${run.waiting_for.length ? `; it needs ${run.waiting_for.join(" and ")}` : ""}.`;
}

form.addEventListener("submit", (event) => {
  event.preventDefault();
  const sites = ["protein", "rna"].map((side) => form.elements[side].value.split("/")[0]);
  performAction(form.querySelector("button"), sites, submitRun);
});
getElement("runs").addEventListener("click", ({ target }) => {
  const { action } = target.dataset;
  const runId = target.closest("tr")?.dataset.id;
  const consequences = listAtlases(runId).map(({ atlas }) => ` Atlas ${atlas} needs it, and will fail.`).join("");
  if (action === "resume" || (action === "cancel" && confirm(`Cancel run ${runId}?${consequences} This cannot be undone.`))) {
    const run = latestState.runs.value.statuses.find(({ run_id }) => run_id === runId);
    performAction(target, listRunSites(run), () => commandRun(runId, action));
  }
});
getElement("dismiss").addEventListener("click", () => showMessage("", ""));
getElement("filter").addEventListener("input", () => latestState && renderState(latestState));
pollState();
