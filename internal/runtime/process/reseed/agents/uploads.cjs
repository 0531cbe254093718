// Keeps Node.js's HTTP/2 server from emitting 'end' for a body that was cut, which its HTTP/1 server does not do either.
// A reset that Node.js takes for an error would do that too, but it ends a program that does not listen for errors.
'use strict';
const { Server } = require('net');

const cut = Symbol('forktree');

// guard is for the prototype of something that a request's body is read from.
function guard(prototype, streamOf) {
  const { push, emit } = prototype;
  Object.assign(prototype, {
    push(chunk, encoding) {
      if (chunk === null && streamOf(this).rstCode && !this._readableState.ended) this[cut] = true;
      return push.call(this, chunk, encoding);
    },
    emit(event) { return event === 'end' && this[cut] ? false : emit.apply(this, arguments); },
  });
}

let guarded = false;
function guardAll(stream) {
  if (guarded) return;
  guarded = true;
  guard(Object.getPrototypeOf(stream), (itself) => itself);
  guard(require('http2').Http2ServerRequest.prototype, (request) => request.stream || {});
}

// The module http2 is slow to load, and most programs have no use for it.
if (!process.versions.bun && !process.versions.deno) {
  const { listen } = Server.prototype;
  Object.assign(Server.prototype, {
    listen() {
      if (this.constructor.name === 'Http2Server') this.prependOnceListener('stream', guardAll);
      return listen.apply(this, arguments);
    },
  });
}
