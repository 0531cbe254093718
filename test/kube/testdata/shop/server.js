// Answers with the order that it was given, after a wait. /hoard never answers, and takes memory until something ends it.
const hoard = [];
require('http').createServer((req, res) => {
  const url = new URL(req.url, 'http://shop');
  if (url.pathname === '/hoard') return setInterval(() => hoard.push(Buffer.alloc(8 << 20, 1)), 20);
  setTimeout(() => res.end(`order ${url.searchParams.get('order')}`), Number(url.searchParams.get('ms')));
}).listen(process.env.PORT);
