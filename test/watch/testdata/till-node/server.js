// The same as ../till-go. H2C makes it speak HTTP/2.
let sales = 1000;
let spoiled = '';

function metrics(res) {
  if (spoiled === 'hang') return;
  const pages = { rubbish: '<html>\n', much: '# padding\n'.repeat(200000), ours: 'forktree_instance_up 1\n' };
  res.end(pages[spoiled] ?? `# TYPE sales_total counter\nsales_total ${sales}\n# TYPE price gauge\nprice 50\n`);
}

require(process.env.H2C ? 'http2' : 'http').createServer((req, res) => {
  const { pathname, searchParams } = new URL(req.url, 'http://till');
  switch (pathname) {
    case '/sell':
      sales++;
      res.statusCode = Number(process.env.STATUS ?? 200);
      break;
    case '/header':
      return res.end(JSON.stringify(req.headers));
    case '/spoil':
      spoiled = searchParams.get('how');
      break;
    case '/print':
      for (let n = 0; n < searchParams.get('lines'); n++) console.log(JSON.stringify({ n, pad: 'x'.repeat(searchParams.get('bytes')) }));
      break;
    case '/metrics':
      return metrics(res);
  }
  res.end();
}).listen(process.env.PORT);
