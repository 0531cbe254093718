// The same function as ../link-go, but for plain, flush and hang, on one pool of kept connections.
const http = require('node:http');

const agent = new http.Agent({ keepAlive: true });

function get(address, headers, signal) {
  return new Promise((resolve, reject) => {
    http.get(address, { agent, headers, signal }, (response) => {
      let body = '';
      response.on('data', (piece) => (body += piece));
      response.on('end', () => resolve({ status: response.statusCode, body }));
      response.on('error', reject);
    }).on('error', reject);
  });
}

async function follow(rawQuery, headers, signal) {
  const query = new URLSearchParams(rawQuery);
  const link = { Name: process.env.NAME, Header: headers };
  if (query.has('later')) {
    const report = query.get('later');
    query.delete('later');
    follow(String(query), headers).then((got) => get(`${report}?link=${encodeURIComponent(JSON.stringify(got))}`, {}));
    return link;
  }
  try {
    if (query.has('get')) return { ...link, Status: (await get(query.get('get'), {}, signal)).status };
    if (query.has('first')) await get(query.get('first'), {}, signal);
    query.delete('first');
    const [next, ...rest] = (query.get('to') ?? '').split(',');
    if (!next) {
      if (query.has('last')) await get(query.get('last'), {}, signal);
      return link;
    }
    if (query.has('loop')) rest.push(next);
    query.set('to', rest.join());
    const copied = query.has('copy') ? { [query.get('copy')]: String(headers[query.get('copy').toLowerCase()]) } : {};
    const answer = await get(`http://${next}.forktree.internal/?${query}`, query.has('forward') ? headers : copied, signal);
    link.Status = answer.status;
    if (answer.body) link.Next = JSON.parse(answer.body);
  } catch (error) {
    link.Error = String(error);
  }
  return link;
}

process.on('SIGTERM', () => follow(process.env.AT_END, {}).then(() => process.exit()));
if (process.env.EVERY_SECOND) setInterval(() => follow(process.env.EVERY_SECOND, {}), 1000);

follow(process.env.AT_START, {}).then((AtStart) => {
  http.createServer(async (request, response) => {
    if (request.url === '/download') return response.end(Buffer.alloc(3e6));
    const hangUp = new AbortController();
    response.on('close', () => response.writableEnded || hangUp.abort());
    const link = await follow(request.url.split('?')[1], request.headers, hangUp.signal);
    if (!request.headers['forktree-sample']) return response.end(JSON.stringify({ ...link, AtStart }));
    response.statusCode = link.Error || link.Status > 200 ? 500 : 200;
    response.end(link.Error);
  }).listen(8080);
});
