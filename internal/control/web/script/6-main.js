// A node that waits for a frozen site answers within about 2 s.
const OVERDUE_MS = 3000;

async function ask(what, query) {
  const response = await fetch(`/dashboard/${what}?${new URLSearchParams(query)}`, { signal: AbortSignal.timeout(10000) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

function showHealth(troubles, otherwise) {
  byId("health").textContent = troubles.join(", ") || otherwise;
  byId("health").className = troubles.length ? "bad" : "";
}

// showStale greys the page and says why. Without a reason it ends that.
function showStale(reason) {
  shown.stale = Boolean(reason);
  byId("stale").hidden = !reason;
  byId("function").disabled = shown.stale;
  if (!reason) return keepWhyClear();
  showHealth([`no news from this node: ${reason}`]);
  const text = `This page is not live${shown.overview ? `: its figures are from ${clock(shown.at)}` : ""}. ` +
    "For a new link, from a node that answers, run: forktree dashboard";
  if (byId("stale").textContent !== text) byId("stale").textContent = text;
  keepWhyClear();
  drawCanvases();
}

// keepWhyClear keeps the panel below the banner, wherever the page is scrolled to.
function keepWhyClear() {
  const banner = shown.stale ? byId("stale").offsetHeight + 24 : 0;
  const header = document.querySelector("header");
  byId("why").style.setProperty("--top", banner ? `${header.offsetTop + header.offsetHeight + banner}px` : "");
}

// describeRevisions gives the main revision first. It has shares and instances only if there is another.
function describeRevisions(nodes, { revision, canary }) {
  const others = new Set([canary?.revision, ...nodes.flatMap((node) => Object.keys(node.others ?? {}).map(Number))].filter(Boolean));
  if (others.size === 0) return [`revision ${revision}`];
  const words = (number, percent, of) => `revision ${number} (${percent}% of traffic, ${plural(sum(nodes, of), "instance")})`;
  return [
    words(revision, 100 - (canary?.percent ?? 0), mainInstancesOf),
    ...[...others].map((number) => words(number, number === canary?.revision ? canary.percent : 0, (node) => node.others?.[number])),
  ];
}

function drawHeader({ nodes, functions, function: fn, catalog_down: catalogDown }) {
  const select = byId("function");
  if ([...select.options].map((option) => option.value).join() !== (functions ?? []).join()) {
    select.replaceChildren(...(functions ?? []).map((name) => html("option", "", name)));
    select.value = fn.name;
  }
  const [main, ...others] = describeRevisions(nodes, fn);
  byId("snapshot").textContent = fn.name && [
    main, `snapshot ${fn.snapshot.slice(0, 12)}`, `${whole(fn.memory_bytes / 2 ** 20)} MB`,
    `min ${whole(fn.min)}`, `priority ${whole(fn.priority)}`, ...others,
  ].join(" · ");
  const [down, draining] = [nodes.filter((n) => n.down).length, nodes.filter((n) => n.draining).length];
  showHealth([down > 0 && `${down} of ${plural(nodes.length, "node")} down`, catalogDown && "etcd does not answer"].filter(Boolean),
    `${plural(nodes.length, "node")} up${draining ? `, ${draining} draining` : ""}`);
}

const isShown = (fn) => fn.name === shown.overview?.function.name && fn.deletions === shown.overview.function.deletions;

function show(overview, asked) {
  if (asked && asked !== overview.function.name) shown.replaced = asked;
  else if (shown.replaced === overview.function.name) shown.replaced = "";
  const another = !isShown(overview.function);
  if (another) {
    forgetPast();
    forgetCauses();
    Object.assign(load, { nodes: new Map(), points: [] });
    [tree.forks, shown.chosen] = [new Map(), null];
  }
  Object.assign(shown, { overview, at: Date.now() });
  showStale(null);
  shown.nodes = new Map(overview.nodes.map((node) => [node.name, node]));
  recordLoad(overview.nodes);
  for (const draw of [drawHeader, drawNotices, drawReadiness, drawFigures, drawCauses, drawSites, drawScaleOuts, drawSchedule, drawChosen]) draw(overview);
  drawCanvases();
  shown.tip?.();
  if (another) askPast();
}

function drawCanvases() {
  if (shown.overview) [drawLoad, drawPast, layOutTree].forEach((draw) => draw(shown.overview));
}

// Once a minute it asks for everything, which fills in what a hidden tab or a silent node has missed.
async function askPast() {
  const [fn, now] = [shown.overview?.function, Date.now()];
  if (!fn?.name || document.hidden) return;
  const recent = Math.abs(now - past.wholeAt) < 60000;
  const answer = await ask("history", { function: fn.name, recent }).catch(() => null); // poll reports a node that is away
  if (!answer || !isShown(fn)) return;
  if (!recent) past.wholeAt = now;
  recordPast(answer);
  askCauses();
}

// A hidden tab asks nothing, and the fleet then gathers nothing.
async function poll() {
  const overdue = setTimeout(showStale, OVERDUE_MS, "it does not answer");
  try {
    const asked = byId("function").value || location.hash.slice(1);
    if (!document.hidden) show(await ask("status", { function: asked }), asked);
  } catch (error) {
    showStale(error.message || "it gave an error");
  }
  clearTimeout(overdue);
  setTimeout(poll, shown.overview?.period_ms ?? 1000);
}

history.replaceState(null, "", `/dashboard/${location.hash}`); // takes the spent ticket out of the address bar
byId("function").onchange = ({ target }) => {
  shown.replaced = "";
  history.replaceState(null, "", `#${target.value}`); // for a reload
};
byId("tree").onclick = (event) => shown.overview && choose(forkAt(event));
byId("tree").onpointermove = (event) => {
  showTip(event, forkAt(event));
  byId("tree").style.cursor = forkAt(event) ? "pointer" : "";
};
byId("sites").onclick = ({ target }) => target.dataset.node && choose(target.dataset.node);
byId("sites").onpointermove = (event) => showTip(event, event.target.dataset.node);
byId("tree").onpointerleave = byId("sites").onpointerleave = showTip;
byId("why-close").onclick = () => choose(null);
addEventListener("keydown", ({ key }) => key === "Escape" && shown.chosen && choose(null)); // onkeydown would cancel every key for which this is false
// A finger leaves as it is lifted, so its tooltip stays until the next touch or scroll.
const leaveChart = (event) => event.pointerType !== "touch" && showTip(event);
for (const id of ["past", "latency"]) Object.assign(byId(id), { onpointermove: showStep, onpointerdown: showStep, onpointerleave: leaveChart });
for (const type of ["pointerdown", "scroll"]) addEventListener(type, (event) => showTip(event), { capture: true });
onresize = () => [drawCanvases, keepWhyClear].forEach((draw) => draw());
setInterval(askPast, (STEP_SECONDS * 1000) / 2);
poll();
