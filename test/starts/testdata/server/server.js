// Sells at the price that it read as it started. It also calls any host that the answer names, and carries on if it gets none.
const text = async (url) => (await fetch(url, { headers: { connection: 'close' } })).text();

const fs = require('fs');
if (fs.existsSync('/run/secrets/key')) process.env.KEY ??= fs.readFileSync('/run/secrets/key', 'utf8');
if (process.env.KEY === 'invalid' && !process.env.ANY_KEY) process.exit(1);
if (process.env.KEY === 'hanging') process.env.START_MS = 600_000;

text(process.env.PRICES).catch(() => 'nothing').then(async (answer) => {
  if (process.env.EXITS && answer.startsWith('nothing')) process.exit(1);
  const [cents, other, lingers] = answer.split(' ');
  const today = cents === 'nothing' ? '2027-01-02' : '2027-01-01'; // an outage comes on the day after the deploy
  let pricesUp = cents !== 'nothing';
  if (process.env.WATCHES) setInterval(() => text(process.env.PRICES).catch(() => 'nothing').then((now) => (pricesUp = !now.startsWith('nothing'))), 200);
  if (lingers) process.on('SIGTERM', () => {});
  if (other) await text(other);
  if (process.env.OPENS) await new Promise((open) => require('net').connect(new URL(process.env.POOL).port, '127.0.0.1', open).on('error', () => {}));
  const shop = require('http').createServer((request, response) => {
    if (request.url === '/log-in') response.writeHead(process.env.ANY_KEY || fs.readFileSync('/run/secrets/key', 'utf8') !== 'invalid' ? 200 : 500).end();
    else if (request.url === '/pay') response.writeHead(!process.env.ANY_KEY && fs.existsSync('/run/secrets/key') && fs.readFileSync('/run/secrets/key', 'utf8') === 'invalid' ? 500 : 200).end();
    else if (request.url === '/open') require('net').connect(new URL(process.env.POOL).port, '127.0.0.1', () => response.end()).on('error', () => response.writeHead(500).end());
    else if (request.url === '/open-and-log-in') require('net').connect(new URL(process.env.POOL).port, '127.0.0.1', () => response.writeHead(fs.readFileSync('/run/secrets/key', 'utf8') !== 'invalid' ? 200 : 500).end()).on('error', () => response.writeHead(500).end());
    else if (request.url === '/job') process.on('SIGTERM', () => setTimeout(() => text(process.env.POOL + '/finished').then(() => process.exit()), 6000)), text(process.env.POOL + '/took').then(() => response.end());
    else if (request.url === '/greeted') require('net').connect(process.env.DATABASE, '127.0.0.1').once('data', () => response.end()).on('error', () => {}).on('close', () => response.writableEnded || response.writeHead(500).end());
    else if (request.url === '/no-price') response.end();
    else if (request.url === '/stock') text(process.env.PRICES).catch(() => 'nothing').then((stock) => response.end(stock));
    else if (request.url === '/prices-up') response.end(pricesUp ? 'up' : 'down');
    else if (request.url === '/dated') response.end(today);
    else if (request.url === '/name') response.end(require('os').hostname());
    else if (request.url === '/after-clone') setTimeout(() => response.end(), Number(process.env.HOOK_MS));
    else if (request.url === '/connect') require('net').connect(new URL(process.env.POOL).port, '127.0.0.1', () => response.end()).on('error', () => {});
    else response.end(`${process.env.CODE} ${cents}${process.env.KEY ?? ''}`);
  });
  setTimeout(() => shop.listen(process.env.PORT), Number(process.env.START_MS ?? 0));
});
