// Sells seats. Its other pages need a host, and it can be broken for good.
const http = require('http');
const pool = new http.Agent({ keepAlive: true });
let broken = false;

http.createServer((request, response) => {
  broken ||= request.url === '/break';
  if (broken) response.writeHead(request.url === '/ready' ? 503 : 500).end();
  else if (request.url === '/price') {
    http.get(process.env.PRICES, { agent: pool }, (price) => price.pipe(response)).on('error', () => response.writeHead(502).end());
  } else response.end('seats');
}).listen(process.env.PORT);
