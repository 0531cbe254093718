"use strict";

const HISTORY = 120; // polls kept for the traffic chart
const BOX = { width: 136, height: 28, column: 180, row: 36 };

const byId = (id) => document.getElementById(id);
const whole = (n) => Math.round(n).toLocaleString();

// Elements are built, never parsed from text, so a name cannot inject markup.
function build(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}
const html = (tag, attributes, ...children) => build(document.createElement(tag), attributes, children);
const svg = (tag, attributes, ...children) =>
  build(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

let previous = null; // the last poll's counters, by node
let rates = [];

// Rates are summed node by node, so that one that is away or restarts makes no spike.
function recordRates(status, fn) {
  const now = { at: performance.now(), nodes: new Map(status.nodes.map((n) => [n.name, n.functions[fn.name]])) };
  if (previous) {
    const rate = { offered: 0, answered: 0, refused: 0 };
    for (const [name, counters] of now.nodes) {
      const before = previous.nodes.get(name);
      if (!counters || !before) continue;
      for (const key in rate) rate[key] += (Math.max(0, counters[key] - before[key]) * 1000) / (now.at - previous.at);
    }
    rates = [...rates.slice(1 - HISTORY), rate];
  }
  previous = now;
}

function drawFigures(status, fn) {
  const instances = status.nodes.flatMap((n) => n.instances).filter((i) => i.function === fn.name);
  const holders = status.nodes.filter((n) => n.images.some((i) => i.snapshot === fn.snapshot));
  const rate = rates.at(-1) ?? { answered: 0, refused: 0 };
  const figures = [
    [whole(instances.length), `instances, of a quota of ${whole(fn.quota ?? 0)}`],
    [whole(rate.answered), "answered a second"],
    [whole(rate.refused), "refused a second"],
    [whole(holders.length), `of ${whole(status.members.length)} nodes hold the image`],
  ];
  byId("figures").replaceChildren(
    ...figures.map(([value, label]) => html("div", { class: "panel" }, html("b", {}, value), html("span", { class: "quiet" }, label))),
  );
}

function drawTraffic() {
  const top = Math.max(10, ...rates.map((r) => r.offered));
  const x = (i) => (1000 * (HISTORY - rates.length + i)) / (HISTORY - 1);
  const line = (key) => svg("polyline", { class: key, points: rates.map((r, i) => `${x(i)},${98 - (96 * r[key]) / top}`).join(" ") });
  byId("traffic").replaceChildren(line("offered"), line("answered"));
}

// layOut gives each holder a column (its depth) and a row, beside its first child.
function layOut(status, fn) {
  const holders = new Map();
  for (const node of status.nodes) {
    const image = node.images.find((i) => i.snapshot === fn.snapshot);
    const instances = node.instances.filter((i) => i.snapshot === fn.snapshot).length;
    if (image) holders.set(node.name, { name: node.name, image, instances });
  }
  for (const { image } of [...holders.values()]) {
    if (image.source && !holders.has(image.source)) holders.set(image.source, { name: image.source, instances: 0 });
  }
  const children = Map.groupBy(holders.values(), (h) => h.image?.source ?? "");
  let rows = 0;
  function place(holder, parent) {
    Object.assign(holder, { parent, column: parent ? parent.column + 1 : 0, row: rows });
    const below = (children.get(holder.name) ?? []).filter((h) => h.row === undefined);
    below.forEach((child) => place(child, holder));
    if (below.length === 0) rows++;
  }
  // Roots first; nodes that fed each other form a ring, which has none.
  for (const holder of [...(children.get("") ?? []), ...holders.values()]) if (holder.row === undefined) place(holder);
  return [...holders.values()];
}

function drawTree(status, fn) {
  const holders = layOut(status, fn);
  if (holders.length === 0) {
    const advice = fn.name ? `No instances yet. Try: forktree scale ${fn.name} 12` : "No function yet. Try: forktree deploy examples/checkout";
    return byId("tree").replaceChildren(html("span", { class: "quiet" }, advice));
  }
  const corner = (h) => [1 + h.column * BOX.column, 1 + h.row * BOX.row];
  const shapes = holders.map((holder) => {
    const [x, y] = corner(holder);
    const mode = !holder.parent ? "local" : holder.image.lazy ? "lazy" : "full";
    const group = svg("g", { class: mode },
      svg("rect", { x, y, width: BOX.width, height: BOX.height, rx: 6 }),
      svg("text", { x: x + 9, y: y + 18 }, holder.name),
      svg("text", { x: x + BOX.width - 9, y: y + 18, "text-anchor": "end", class: "quiet" }, `×${holder.instances}`));
    if (holder.parent) {
      const [px, py] = corner(holder.parent);
      const [from, bend, middle] = [px + BOX.width, (px + BOX.width + x) / 2, BOX.height / 2];
      const d = `M${from},${py + middle} C${bend},${py + middle} ${bend},${y + middle} ${x},${y + middle}`;
      group.append(svg("path", { d, class: holder.image.whole ? "" : "arriving" }));
    }
    return group;
  });
  const width = Math.max(...holders.map((h) => corner(h)[0])) + BOX.width + 2;
  const height = Math.max(...holders.map((h) => corner(h)[1])) + BOX.height + 2;
  byId("tree").replaceChildren(svg("svg", { width, height, role: "img", "aria-label": "Fork tree" }, ...shapes));
}

function drawNode(member, node, fn) {
  if (!node) return html("div", { class: "node bad" }, html("div", { class: "title" }, member.name, html("span", {}, "unreachable")));
  const roles = [node.planner === node.name && "planner", node.leads_etcd && "etcd leader", node.stored.includes(fn.snapshot) && "stored copy"];
  const used = node.instances.map((i) => html("i", { class: i.ready ? i.mode : "starting", title: `${i.function} ${i.id}` }));
  const free = Array.from({ length: Math.min(32, Math.max(0, member.room - used.length)) }, () => html("i", {}));
  const arriving = node.images.filter((i) => !i.whole).map((i) => html("progress", { value: i.chunks_here, max: i.chunks }));
  return html("div", { class: "node" },
    html("div", { class: "title" }, member.name, html("span", { class: "quiet" }, roles.filter(Boolean).join(" · "))),
    html("div", {}, ...used, ...free), ...arriving);
}

function drawSites(status, fn) {
  const nodes = new Map(status.nodes.map((n) => [n.name, n]));
  const sites = [...Map.groupBy(status.members, (m) => m.site)].map(([site, members]) =>
    html("div", { class: "panel" }, html("h2", {}, `Site ${site}`), ...members.map((m) => drawNode(m, nodes.get(m.name), fn))));
  byId("sites").replaceChildren(...sites);
}

function chosenFunction(status) {
  const select = byId("function");
  for (const { name } of status.functions) {
    if (![...select.options].some((option) => option.value === name)) select.append(html("option", {}, name));
  }
  return status.functions.find((f) => f.name === select.value) ?? {};
}

function showHealth(trouble) {
  byId("health").textContent = trouble || "all nodes up";
  byId("health").className = trouble ? "bad" : "";
}

async function poll() {
  let pause = 1000;
  try {
    const response = await fetch("/dashboard/status", { signal: AbortSignal.timeout(10000) });
    if (!response.ok) throw new Error(await response.text());
    const status = await response.json();
    const fn = chosenFunction(status);
    recordRates(status, fn);
    for (const draw of [drawFigures, drawTraffic, drawTree, drawSites]) draw(status, fn);
    byId("snapshot").textContent = fn.name ? `snapshot ${fn.snapshot.slice(0, 12)} · ${whole(fn.memory_bytes / 2 ** 20)} MB` : "";
    const away = status.unreachable.length;
    showHealth([away > 0 && `${away} unreachable`, status.catalog_error && "etcd is down"].filter(Boolean).join(", "));
    pause = Math.max(500, 5 * status.members.length); // every poll asks every node
  } catch (error) {
    showHealth(`this node does not answer: ${error.message}`);
  }
  setTimeout(poll, pause);
}

history.replaceState(null, "", "/dashboard/"); // takes the token out of the address bar
byId("function").onchange = () => ([previous, rates] = [null, []]);
poll();
