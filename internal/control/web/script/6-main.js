async function ask(what, query) {
  const response = await fetch(`/dashboard/${what}?${new URLSearchParams(query)}`, { signal: AbortSignal.timeout(10000) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

function showHealth(troubles, otherwise) {
  byId("health").textContent = troubles.join(", ") || otherwise;
  byId("health").className = troubles.length ? "bad" : "";
}

function drawHeader({ nodes, functions, function: fn, catalog_down: catalogDown }) {
  const select = byId("function");
  if ([...select.options].map((option) => option.value).join() !== (functions ?? []).join()) {
    select.replaceChildren(...(functions ?? []).map((name) => html("option", "", name)));
    select.value = fn.name;
  }
  byId("snapshot").textContent = fn.name && [
    `revision ${fn.revision}`, `snapshot ${fn.snapshot.slice(0, 12)}`, `${whole(fn.memory_bytes / 2 ** 20)} MB`,
    `min ${whole(fn.min)}`, `priority ${whole(fn.priority)}`,
  ].join(" · ");
  const [down, draining] = [nodes.filter((n) => n.down).length, nodes.filter((n) => n.draining).length];
  showHealth([down > 0 && `${down} of ${plural(nodes.length, "node")} down`, catalogDown && "etcd does not answer"].filter(Boolean),
    `${plural(nodes.length, "node")} up${draining ? `, ${draining} draining` : ""}`);
}

function show(overview) {
  const another = overview.function.name !== shown.overview?.function.name;
  if (another) {
    forgetPast();
    Object.assign(load, { nodes: new Map(), points: [] });
    [tree.forks, shown.chosen] = [new Map(), null];
  }
  shown.overview = overview;
  shown.nodes = new Map(overview.nodes.map((node) => [node.name, node]));
  recordLoad(overview.nodes);
  for (const draw of [drawHeader, drawReadiness, drawFigures, drawSites, drawScaleOuts, drawSchedule, drawChosen]) draw(overview);
  drawCanvases();
  if (another) askPast();
}

function drawCanvases() {
  if (shown.overview) [drawLoad, drawPast, layOutTree].forEach((draw) => draw(shown.overview));
}

// Once a minute it asks for everything, which fills in what a hidden tab or a silent node has missed.
async function askPast() {
  const [name, now] = [shown.overview?.function.name, Date.now()];
  if (!name || document.hidden) return;
  const recent = Math.abs(now - past.wholeAt) < 60000;
  const answer = await ask("history", { function: name, recent }).catch(() => null); // poll reports a node that is away
  if (!answer || name !== shown.overview.function.name) return;
  if (!recent) past.wholeAt = now;
  recordPast(answer);
}

// A hidden tab asks nothing, and the fleet then gathers nothing.
async function poll() {
  try {
    if (!document.hidden) show(await ask("status", { function: byId("function").value }));
  } catch (error) {
    showHealth([`no news from this node: ${error.message}`]);
  }
  setTimeout(poll, shown.overview?.period_ms ?? 1000);
}

history.replaceState(null, "", "/dashboard/"); // takes the spent ticket out of the address bar
byId("tree").onclick = (event) => shown.overview && choose(forkAt(event));
byId("tree").onpointermove = (event) => {
  showTip(event, forkAt(event));
  byId("tree").style.cursor = forkAt(event) ? "pointer" : "";
};
byId("sites").onclick = ({ target }) => target.dataset.node && choose(target.dataset.node);
byId("sites").onpointermove = (event) => showTip(event, event.target.dataset.node);
byId("tree").onpointerleave = byId("sites").onpointerleave = showTip;
byId("why-close").onclick = () => choose(null);
onkeydown = ({ key }) => key === "Escape" && shown.chosen && choose(null);
for (const id of ["past", "latency"]) Object.assign(byId(id), { onpointermove: showStep, onpointerleave: showTip });
onresize = drawCanvases;
setInterval(askPast, (STEP_SECONDS * 1000) / 2);
poll();
