// The fork tree: a fork is a node with the image, under the node that sent it
// the most. A small tree reads from left to right, a large one from its centre.

const LABELLED_FORKS = 40;
const EASING_MS = 110;

const tree = { forks: new Map(), round: false, drawnAt: 0, moving: false };

// collectForks keeps a node that has died, and a parent that has dropped the image, where it last was.
function collectForks(nodes) {
  const forks = new Map();
  const add = (name) => {
    if (!name || forks.has(name)) return;
    const [last, node] = [tree.forks.get(name), shown.nodes.get(name) ?? { down: true }];
    const source = node.image ? node.image.source : last?.source;
    const mode = !source ? "local" : node.image ? modeOf(node.image) : last.mode;
    forks.set(name, { name, node, source, mode, x: last?.x, y: last?.y });
    add(source);
  };
  for (const node of nodes) if (node.image || node.orphan === "image-lost" || (node.down && tree.forks.has(node.name))) add(node.name);
  return forks;
}

// rankForks gives each fork a depth, and a row in the middle of its leaves'.
function rankForks(forks) {
  const sorted = [...forks.values()].sort((a, b) => natural(a.name, b.name));
  const children = Map.groupBy(sorted, (fork) => fork.source);
  let [rows, leaves, deepest] = [0, 0, 0];
  const place = (fork, parent) => {
    if (fork.depth !== undefined) return;
    Object.assign(fork, { parent, depth: parent ? parent.depth + 1 : 0 });
    const first = rows;
    for (const child of children.get(fork.name) ?? []) place(child, fork);
    // In a circle, leaves near the centre need a wider angle, and neighbours stand at different distances.
    fork.stagger = rows === first ? (leaves++ % 3) / 4 - 0.25 : 0;
    if (rows === first) rows += tree.round ? 1 / (fork.depth + 1) : 1;
    fork.row = (first + rows) / 2;
    deepest = Math.max(deepest, fork.depth);
  };
  // Roots first; nodes that fed each other form a ring, which has none.
  for (const fork of [...(children.get(undefined) ?? []), ...sorted]) place(fork);
  return { rows, deepest };
}

function layOutTree({ nodes, function: fn }) {
  const { clientWidth: width, clientHeight: height } = byId("tree");
  tree.forks = collectForks(nodes);
  tree.round = tree.forks.size > LABELLED_FORKS;
  const { rows, deepest } = rankForks(tree.forks);
  for (const fork of [...tree.forks.values()].sort((a, b) => a.depth - b.depth)) {
    const [angle, reach] = [(2 * Math.PI * fork.row) / rows, (fork.depth + fork.stagger + 0.6) / (deepest + 0.85)];
    fork.goal = tree.round
      ? { x: width / 2 + (width / 2 - 12) * reach * Math.sin(angle), y: height / 2 - (height / 2 - 12) * reach * Math.cos(angle) }
      : { x: width / 2 + (fork.depth - deepest / 2) * Math.min(200, (width - 90) / (deepest || 1)),
          y: height / 2 + (fork.row - rows / 2) * Math.min(90, (height - 20) / rows) };
    fork.x ??= (fork.parent ?? fork.goal).x; // so that it grows out of its parent
    fork.y ??= (fork.parent ?? fork.goal).y;
    const largest = tree.round ? Math.max(4, Math.min(8, 110 / Math.sqrt(tree.forks.size))) : 11;
    fork.radius = largest * (0.55 + 0.45 * Math.min(1, mainInstancesOf(fork.node) / (fork.node.room || 1)));
  }
  const advice = fn.name ? `No node has the image in memory. Try: forktree scale ${fn.name} 12` : "No function yet. Try: forktree deploy examples/checkout";
  byId("tree-note").textContent = tree.forks.size === 0 ? advice
    : `Revision ${fn.revision}: ${plural(tree.forks.size, "node")}, ${deepest} deep. Size is instances; dashes are still arriving. Click a fork for why it went there.`;
  moveTree();
}

function moveTree() {
  if (tree.moving) return;
  Object.assign(tree, { moving: true, drawnAt: performance.now() });
  const still = matchMedia("(prefers-reduced-motion)").matches;
  requestAnimationFrame(function frame(now) {
    const share = still ? 1 : 1 - Math.exp(-Math.max(1, now - tree.drawnAt) / EASING_MS);
    Object.assign(tree, { moving: false, drawnAt: now });
    for (const fork of tree.forks.values()) {
      fork.x += (fork.goal.x - fork.x) * share;
      fork.y += (fork.goal.y - fork.y) * share;
      tree.moving ||= Math.hypot(fork.goal.x - fork.x, fork.goal.y - fork.y) > 0.5;
    }
    drawTree();
    if (tree.moving) requestAnimationFrame(frame);
  });
}

function drawTree() {
  const surface = prepare(byId("tree"));
  const lineage = new Set();
  for (let fork = tree.forks.get(shown.chosen); fork; fork = fork.parent) lineage.add(fork);
  for (const fork of tree.forks.values()) if (fork.parent) drawEdge(surface, fork, lineage.has(fork));
  surface.pen.setLineDash([]);
  surface.pen.globalAlpha = 1;
  for (const fork of tree.forks.values()) drawFork(surface, fork);
  for (const fork of tree.round ? lineage : tree.forks.values()) drawLabel(surface, fork);
}

function drawEdge({ pen, colour }, { x, y, parent, mode, node }, chosen) {
  pen.strokeStyle = chosen ? colour.text : parent.node.down ? colour.bad : colour[mode];
  pen.globalAlpha = tree.round && !chosen ? 0.5 : 0.9;
  pen.lineWidth = chosen ? 2.5 : tree.round ? 1 : 1.75;
  pen.setLineDash(node.image?.percent < 100 ? [4, 3] : []);
  pen.beginPath();
  pen.moveTo(parent.x, parent.y);
  const bend = (parent.x + x) / 2;
  if (tree.round) pen.lineTo(x, y);
  else pen.bezierCurveTo(bend, parent.y, bend, y, x, y);
  pen.stroke();
}

function drawFork({ pen, colour }, { x, y, radius, mode, node, name }) {
  const disc = (size, share = 1) => {
    pen.beginPath();
    if (share < 1) pen.moveTo(x, y);
    pen.arc(x, y, size, -Math.PI / 2, (2 * share - 0.5) * Math.PI);
  };
  const ring = (size, strokeStyle, lineWidth) => {
    disc(size);
    Object.assign(pen, { strokeStyle, lineWidth }).stroke();
  };
  disc(radius);
  Object.assign(pen, { fillStyle: colour.panel }).fill();
  if (node.down || node.orphan === "image-lost") {
    const arm = Math.max(5, radius);
    pen.beginPath();
    for (const slope of [1, -1]) {
      pen.moveTo(x - arm, y - arm * slope);
      pen.lineTo(x + arm, y + arm * slope);
    }
    Object.assign(pen, { strokeStyle: colour.bad, lineWidth: 2.5 }).stroke();
  } else {
    ring(radius, node.image ? colour[mode] : colour.quiet, 1);
    disc(radius, (node.image?.percent ?? 0) / 100);
    Object.assign(pen, { fillStyle: colour[mode] }).fill();
    if (node.orphan) ring(radius + 2.5, node.orphan === "rescued" ? colour.rescued : colour.bad, 1.75);
  }
  if (name === shown.chosen) ring(radius + 5.5, colour.text, 1.5);
}

function drawLabel({ pen, colour, width }, { x, y, radius, name, node }) {
  const text = mainInstancesOf(node) ? `${name} ×${mainInstancesOf(node)}` : name;
  const half = pen.measureText(text).width / 2 + 2;
  const place = [text, Math.min(width - half, Math.max(half, x)), Math.max(10, y - radius - 9)];
  Object.assign(pen, { textAlign: "center", lineWidth: 4, lineJoin: "round", strokeStyle: colour.panel, fillStyle: colour.text });
  pen.strokeText(...place);
  pen.fillText(...place);
}

// forkAt names the fork nearest to a pointer, if one is near.
function forkAt({ offsetX, offsetY }) {
  let [name, least] = [null, 16];
  for (const fork of tree.forks.values()) {
    const distance = Math.hypot(fork.x - offsetX, fork.y - offsetY);
    if (distance < least) [name, least] = [fork.name, distance];
  }
  return name;
}
