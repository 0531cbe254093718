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
  byId("snapshot").textContent = fn.name && `revision ${fn.revision} · snapshot ${fn.snapshot.slice(0, 12)} · ${whole(fn.memory_bytes / 2 ** 20)} MB`;
  const [down, draining] = [nodes.filter((n) => n.down).length, nodes.filter((n) => n.draining).length];
  showHealth([down > 0 && `${down} of ${plural(nodes.length, "node")} down`, catalogDown && "etcd does not answer"].filter(Boolean),
    `${plural(nodes.length, "node")} up${draining ? `, ${draining} draining` : ""}`);
}

function show(overview) {
  if (overview.function.name !== shown.overview?.function.name) {
    Object.assign(load, { nodes: new Map(), points: [] });
    [tree.forks, shown.chosen] = [new Map(), null];
  }
  shown.overview = overview;
  shown.nodes = new Map(overview.nodes.map((node) => [node.name, node]));
  recordLoad(overview.nodes);
  for (const draw of [drawHeader, drawReadiness, drawFigures, drawSites, drawScaleOuts, drawChosen, drawLoad, layOutTree]) draw(overview);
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
onresize = () => shown.overview && [drawLoad, layOutTree].forEach((draw) => draw(shown.overview));
poll();
