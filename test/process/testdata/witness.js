// A server that notes each run of a request, and how its body ended. /notes?id= tells what it has noted.
const notes = {};
const sleep = (ms) => new Promise((done) => setTimeout(done, ms));

// digest resolves to the hash of a body that has ended cleanly.
function digest(id, body) {
  const hash = require('crypto').createHash('sha256');
  (notes[id] ??= []).push('ran');
  return new Promise((done) => body.on('data', (piece) => hash.update(piece)).on('error', () => {}).on('end', () => {
    const sum = hash.digest('hex');
    notes[id].push(sum);
    done(sum);
  }));
}

async function serve(request, answer) {
  request.stream?.on('error', () => {});
  const url = new URL(request.url, 'http://witness'), id = url.searchParams.get('id');
  if (url.pathname === '/notes') return answer.end((notes[id] ?? []).join(' '));
  const sum = digest(id, request);
  const fail = () => (request.stream ? request.stream.destroy(new Error()) : request.socket.destroy());
  answer.statusCode = Number(url.searchParams.get('status') ?? 200);
  switch (url.pathname) {
    case '/early':
      await require('events').once(request, 'data'); // or else Node.js itself throws the body away
      sleep(300).then(request.resume.bind(request.pause()));
      return answer.end();
    case '/head-first':
      answer.write('sum ');
      break;
    case '/reset':
      await sum;
      return request.stream ? request.stream.close(require('http2').constants.NGHTTP2_PROTOCOL_ERROR) : fail();
    case '/half':
      return answer.write('half', () => setTimeout(fail, 50));
    case '/unchanged':
      return answer.writeHead(304, { 'Content-Length': 1234 }).end();
    case '/trailers':
      await sum;
      answer.write(request.headers.trailer + ' ');
      answer.addTrailers(request.trailers);
      break;
    case '/slowly':
      request.on('data', (piece) => sleep(piece.length / 400).then(request.resume.bind(request.pause())));
  }
  answer.end(await sum);
}

require(process.env.MODULE).createServer(serve).on('upgrade', (request, socket) => {
  digest(new URL(request.url, 'http://witness').searchParams.get('id'), socket);
  socket.end('HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\r\nbye');
}).listen(8080);
