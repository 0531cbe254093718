// A waiting room: buyers listen for announcements by server-sent events or over a WebSocket. It also moves large bodies.
const { createHash } = require('node:crypto');
const { once } = require('node:events');
const { Readable, pipeline } = require('node:stream');
const { setTimeout: sleep } = require('node:timers/promises');

const listeners = new Set();
let produced = 0, broken = 0;

function* zeros(size) {
  for (const piece = Buffer.alloc(1 << 16); size > 0; size -= piece.length) {
    produced += piece.length;
    yield piece.subarray(0, size);
  }
}

const routes = {
  '/healthz': (request, response) => response.end('ok'),
  '/listeners': (request, response) => response.end(`${listeners.size}`),
  '/produced': (request, response) => response.end(`${produced}`),
  '/broken': (request, response) => response.end(`${broken}`),
  '/events'(request, response) {
    response.writeHead(200, { 'content-type': 'text/event-stream' }).flushHeaders();
    const tell = news => response.write(`data: ${news}\n\n`);
    listeners.add(tell);
    response.on('close', () => listeners.delete(tell));
  },
  '/announce'(request, response, query) {
    listeners.forEach(tell => tell(query.get('news')));
    response.end();
  },
  async '/roll-call'(request, response, query) {
    for (let i = 0; i < Number(query.get('n')); i++) {
      response.write(`${query.get('name')} ${i}\n`);
      await sleep(3);
    }
    response.end();
  },
  '/download'(request, response, query) {
    if (query.has('stated')) response.setHeader('content-length', query.get('size'));
    pipeline(Readable.from(zeros(Number(query.get('size')))), response, () => {});
  },
  async '/upload'(request, response) {
    let size = 0;
    request.on('data', piece => { size += piece.length; });
    await once(request, 'end').then(() => response.end(`${size}`), () => { broken++; });
  },
  '/echo'(request, response) {
    response.writeHead(200, { trailer: 'x-sum' }).flushHeaders();
    request.on('end', () => response.addTrailers(request.trailers)).pipe(response);
  },
};

require('node:http').createServer((request, response) => {
  const url = new URL(request.url, 'http://room');
  (routes[url.pathname] ?? routes['/healthz'])(request, response, url.searchParams);
}).on('upgrade', (request, socket) => {
  if (request.url !== '/ws') return socket.end('HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\n\r\n');
  const accept = createHash('sha1').update(`${request.headers['sec-websocket-key']}258EAFA5-E914-47DA-95CA-C5AB0DC85B11`).digest('base64');
  socket.write(`HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Accept: ${accept}\r\n\r\n`);
  socket.on('error', () => {}).pipe(socket);
}).listen(process.env.PORT);
