// The map of heat. Its elements last until the membership changes.

const LABELLED_NODES = 40; // beyond that a node is a small square

const map = { membership: "", sites: new Map(), cells: new Map() };

function heatColour(heat) {
  const [from, to, share] = heat < 0.5 ? ["cold", "warm", heat * 2] : ["warm", "hot", heat * 2 - 1];
  return `color-mix(in oklab, var(--${from}), var(--${to}) ${Math.round(share * 20) * 5}%)`;
}

function buildSites(sites) {
  [map.sites, map.cells] = [new Map(), new Map()];
  const names = [...sites.keys()].sort(natural);
  byId("sites").replaceChildren(...names.map((site) => {
    const cells = sites.get(site).map((node) => node.name).sort(natural).map((name) => {
      const cell = html("button", "node");
      cell.dataset.node = cell.ariaLabel = name;
      map.cells.set(name, cell);
      return cell;
    });
    map.sites.set(site, html("div", "", html("b", "", site), html("span", "quiet")));
    return html("div", "site", map.sites.get(site), html("div", "nodes", ...cells));
  }));
}

// paint leaves an element alone unless it looks different.
function paint(element, heat, className, label = element, text = "") {
  const colour = heatColour(heat);
  if (element.style.getPropertyValue("--heat") !== colour) element.style.setProperty("--heat", colour);
  if (element.className !== className) element.className = className;
  if (label.textContent !== text) label.textContent = text;
}

function drawSites({ nodes }) {
  const sites = Map.groupBy(nodes, (node) => node.site);
  const membership = nodes.map((node) => `${node.site}/${node.name}`).join();
  if (membership !== map.membership) buildSites(sites);
  map.membership = membership;
  const many = nodes.length > LABELLED_NODES;
  byId("sites").className = many ? "many" : "";
  for (const [site, members] of sites) {
    const [title, up, instances] = [map.sites.get(site), members.filter((n) => !n.down), sum(members, instancesOf)];
    paint(title, sum(up, (n) => n.heat) / (up.length || 1), "", title.lastChild, many ? whole(instances) : plural(instances, "instance"));
  }
  for (const node of nodes) {
    const classes = ["node", node.down && "down", node.draining && "draining", node.name === shown.chosen && "chosen"];
    const text = [node.down && "✕", !many && node.name, !many && instancesOf(node) > 0 && `×${instancesOf(node)}`];
    const cell = map.cells.get(node.name);
    paint(cell, node.heat, classes.filter(Boolean).join(" "), cell, text.filter(Boolean).join(" "));
  }
}
