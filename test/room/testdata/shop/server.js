// A request takes ?ms=, /pay ends the purchase, and /price asks the function "pricing".
const http = require('http');
http.createServer((req, res) => {
  const url = new URL(req.url, 'http://shop');
  if (url.pathname === '/price') {
    const call = http.get(`http://pricing.forktree.internal/${url.search}`, answer => answer.pipe(res.writeHead(answer.statusCode === 200 ? 200 : 500)));
    return call.on('error', () => res.writeHead(500).end());
  }
  if (url.pathname === '/pay') res.setHeader('Forktree-Room', 'done');
  res.setHeader('Content-Type', 'text/html').setHeader('Cache-Control', 'public, max-age=0');
  setTimeout(() => res.end('<link rel=icon href=data:,><h1 id=shop>Seats</h1>'), url.searchParams.get('ms'));
}).listen(process.env.PORT, '127.0.0.1');
