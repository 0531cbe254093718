// A shop that keeps its carts in memory, names a script that only its own build has, and speaks socket.io.
const { Server } = require('socket.io');
const { io } = require('socket.io-client');

const script = `/app-${process.env.BUILD}.js`;
const carts = new Map();

const routes = {
  '/healthz': response => response.end('ok'),
  '/': response => response.setHeader('cache-control', 'public, s-maxage=60, max-age=5').setHeader('cdn-cache-control', 'max-age=60').end(script),
  [script]: response => response.setHeader('cache-control', 'public, max-age=31536000, immutable').end(),
  '/add'(response, query) {
    const items = (carts.get(query.get('buyer')) ?? 0) + 1;
    carts.set(query.get('buyer'), items);
    setTimeout(() => response.end(`${items}`), Number(query.get('ms')));
  },
  '/stream'(response) {
    response.write('head ');
    setTimeout(() => response.end('tail'), 200);
  },
  '/events': response => response.writeHead(200, { 'content-type': 'text/event-stream' }).write(':\n\n'),
};

function serve() {
  const web = require('node:http').createServer((request, response) => {
    const url = new URL(request.url, 'http://cart');
    (routes[url.pathname] ?? (() => response.writeHead(404).end()))(response, url.searchParams);
  });
  new Server(web).on('connection', socket => socket.on('seat', (n, reply) => reply(n)));
  web.listen(process.env.PORT);
}

// Given a URL, this is a client instead. It begins by polling, and fails unless it gets a reply after the upgrade.
function buy(url) {
  const socket = io(url.origin, { path: `${url.pathname}/socket.io`, forceNew: true, reconnection: false, withCredentials: true });
  return new Promise((done, fail) => {
    socket.on('connect_error', fail).on('disconnect', fail);
    socket.io.on('open', () => socket.io.engine.on('upgradeError', fail).on('upgrade', () => socket.emit('seat', 7, done)));
  });
}

if (process.argv.length > 2) Promise.all(process.argv.slice(2).map(url => buy(new URL(url)))).then(() => process.exit());
else serve();
