const { randomUUID } = require('node:crypto');
const http = require('node:http');

const { BACKEND, OUTBOX, PORT } = process.env;
const ballast = [], receipts = [];
let price;

async function call(path, body) {
  const response = await fetch(BACKEND + path, { method: body === undefined ? 'GET' : 'POST', body });
  return response.text();
}

// fetch takes a reset for the end of a body that has no length, and a socket does not.
const download = () => new Promise((resolve) => {
  const { hostname, port } = new URL(BACKEND);
  require('node:net').connect(port, hostname).on('error', () => resolve('failed')).on('close', () => resolve('whole'))
    .resume().write('GET /reset HTTP/1.0\r\n\r\n');
});

const reload = async () => { price = await call('/price'); };
const flush = () => call('/receipts', receipts.splice(0).join('\n'));

const server = http.createServer(async (request, response) => {
  const { pathname, searchParams } = new URL(request.url, 'http://shop');
  switch (pathname) {
    case '/order':
      ballast.push(Buffer.alloc(searchParams.get('mb') << 20, 1));
      receipts.push(randomUUID());
      return response.end(`${receipts.at(-1)} ${price}`);
    case '/quote': return response.end(price);
    case '/echo': return response.end(searchParams.get('say'));
    case '/deny': return response.writeHead(401).end();
    case '/last': return response.end('bye', () => request.socket.destroy());
    case '/download': return response.end(await download());
    case '/slow': return response.end(await call('/slow'));
    case '/hang': return;
    case '/stream':
      response.on('close', () => call('/gone'));
      return call('/begun');
    default: return response.end();
  }
});

reload().then(() => {
  if (OUTBOX) setInterval(() => call('/refund', '').catch(() => {}), 3600_000);
  else setInterval(() => reload().catch(() => {}), 1000);
  process.on('SIGTERM', () => server.close(() => flush().then(() => process.exit())));
  server.listen(PORT, '127.0.0.1');
});
