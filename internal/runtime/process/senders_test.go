package process_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// These servers have drivers with the files, classes and methods of the real ones. Each answers with the id that it would send.

const nodesDrivers = `mkdir -p node_modules/mongodb/lib node_modules/kafkajs/src/producer/eosManager
mkdir node_modules/kafkajs/src/network; echo "module.exports = (socket, data) => { socket.write(data); };" >node_modules/kafkajs/src/network/connection.js
echo "exports.ServerSessionPool = class { acquire() { return this.last ||= { id: { id: { buffer: require('crypto').randomBytes(16) } } }; } };" >node_modules/mongodb/lib/sessions.js
echo "module.exports = ({ transactional }) => { let id; return { getProducerId: () => id, isInitialized: () => !!id, isTransactional: () => transactional, async acquireBrokerLock() {},
  async initProducerId() { await new Promise(setImmediate); if (id) throw new Error('asked twice'); id = Math.random(); } }; };" >node_modules/kafkajs/src/producer/eosManager/index.js`

const sendingNode = `const pool = new (require('mongodb/lib/sessions').ServerSessionPool)(), make = require('kafkajs/src/producer/eosManager');
const idempotent = make({}), transactional = make({ transactional: true }), plain = make({});
const socket = require('net').connect(9092, 'localhost').on('error', () => {});
socket.write(Buffer.concat([Buffer.from('036c736964001e000000056964001000000004', 'hex'), pool.acquire().id.id.buffer]));
require('kafkajs/src/network/connection')(socket, Buffer.from('000000100016000100000007ffffffff0000ea60', 'hex'));
Promise.all([idempotent.initProducerId(), transactional.initProducerId()]).then(() => require('http').createServer(async (q, r) => {
  if (q.url !== '/ids') return r.end();
  if (!transactional.isInitialized()) await transactional.initProducerId();
  await Promise.all([idempotent, idempotent, plain].map((manager) => manager.acquireBrokerLock({})));
  r.end(plain.isInitialized() ? '' : [pool.acquire().id.id.buffer.toString('hex'), idempotent.getProducerId(), transactional.getProducerId()].join(' '));
}).listen(8080));`

const pythonsDriver = `mkdir -p pymongo/synchronous; touch pymongo/__init__.py pymongo/synchronous/__init__.py
cat >pymongo/synchronous/client_session.py <<END
class Binary(bytes):
    def __new__(cls, data, subtype): return bytes.__new__(cls, data)
class _ServerSession:
    def __init__(self): self.session_id = {"id": Binary(open("/dev/urandom", "rb").read(16), 4)}
END`

const sendingPython = `import http.server
from pymongo.synchronous.client_session import _ServerSession
session = _ServerSession()
class Handler(http.server.BaseHTTPRequestHandler):
    def answer(self):
        self.send_response(200)
        self.end_headers()
        self.wfile.write(session.session_id["id"].hex().encode() if self.path == "/ids" else b"")
    do_GET = do_POST = answer
    def log_message(*_): pass
http.server.HTTPServer(("127.0.0.1", 8080), Handler).serve_forever()`

const sendingRuby = `require 'socket'
module Mongo
  class Session
    class ServerSession
      def session_id
        @session_id ||= Random.urandom(16).unpack1('H*')
      end
    end
  end
end
module BSON
  class ObjectId
    class Generator
      def next_object_id = (@id ||= Random.urandom(12)).dup
    end
  end
end
session, ids = Mongo::Session::ServerSession.new.tap(&:session_id), BSON::ObjectId::Generator.new.tap(&:next_object_id)
Socket.tcp_server_loop('127.0.0.1', 8080) do |client|
  text = client.gets.to_s.include?('/ids') ? "#{session.session_id} #{ids.next_object_id.unpack1('H*')}" : ''
  nil until client.gets.to_s.strip.empty?
  client.write "HTTP/1.1 200 OK\r\nContent-Length: #{text.size}\r\n\r\n#{text}" rescue nil
  client.close
end`

const javasDriver = `echo 'package org.bson; public class BsonDocument extends java.util.HashMap<String, BsonDocument> {
  final byte[] data = java.security.SecureRandom.getSeed(16); public byte[] getData() { return data; } }' >BsonDocument.java
javac -d . *.java`

const sendingJava = `package com.mongodb.internal.session;
import org.bson.BsonDocument;

public class ServerSessionPool {
    static class ServerSessionImpl {
        private final BsonDocument identifier = new BsonDocument();
        public BsonDocument getIdentifier() { return identifier; }
    }

    public static void main(String[] args) throws Exception {
        var session = new ServerSessionImpl();
        session.identifier.put("id", new BsonDocument());
        var server = com.sun.net.httpserver.HttpServer.create(new java.net.InetSocketAddress("127.0.0.1", 8080), 0);
        server.createContext("/", exchange -> {
            String id = new java.math.BigInteger(session.getIdentifier().get("id").getData()).toString();
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write((exchange.getRequestURI().getPath().equals("/ids") ? id : "").getBytes());
            exchange.close();
        });
        server.start();
    }
}`

func mayCallABroker(fn *manifest.Function) { fn.AllowHosts = []string{"localhost:9092"} }

// sharedSenderIDs returns those that two clones both send. Each clone must keep its own.
func sharedSenderIDs(t *testing.T, s *subject) (shared []string) {
	seen := map[string]bool{}
	for range 2 {
		in := s.clone(s.whole())
		first, again := ask(t, in, request("GET", "/ids", "")), ask(t, in, request("GET", "/ids", ""))
		if first == "" || first != again {
			t.Fatalf("a clone sent %q, and then %q", first, again)
		}
		for id := range strings.FieldsSeq(first) {
			if seen[id] {
				shared = append(shared, id)
			}
			seen[id] = true
		}
	}
	return shared
}

func TestEachCloneHasItsOwnSessionAndProducerID(t *testing.T) {
	differ := func(name, source, build string, command ...string) func(*testing.T) {
		return func(t *testing.T) {
			testenv.Tool(t, command[0])
			if shared := sharedSenderIDs(t, must(deploySource(t, name, source, build, command, mayCallABroker))); shared != nil {
				t.Errorf("two clones sent %q", shared)
			}
		}
	}
	inParallel(t, map[string]func(*testing.T){
		"node":   differ("app.js", sendingNode, nodesDrivers, "node", "app.js"),
		"python": differ("app.py", sendingPython, pythonsDriver, "python3", "app.py"),
		"ruby":   differ("app.rb", sendingRuby, "", "ruby", "app.rb"),
		"java":   differ("ServerSessionPool.java", sendingJava, javasDriver, "java", "-Xmx32m", "com.mongodb.internal.session.ServerSessionPool"),
	})
}

func TestSessionOrProducerIDThatCannotBeRenewedIsRefused(t *testing.T) {
	const sends = `require('net').connect(9092, 'localhost').on('error', () => {}).write(Buffer.from('%s', 'hex')); `
	const hasThread = `const { writeFileSync } = require('fs'); writeFileSync('/proc/thread-self/comm', '%s'); globalThis.text = '%s'; `
	const hasOthers = `new (require('mongodb/lib/sessions').ServerSessionPool)().acquire(); require('kafkajs/src/producer/eosManager')({}); `
	testenv.Tool(t, "node")
	refused := func(name, start string) func(*testing.T) {
		return func(t *testing.T) {
			_, err := deploySource(t, "app.js", start+`require('http').createServer((q, r) => r.end()).listen(8080);`, nodesDrivers, []string{"node", "app.js"}, mayCallABroker)
			if name == "" && err != nil || name != "" && !strings.Contains(fmt.Sprint(err), "shared_generators: ["+name+"]") {
				t.Errorf("the deploy ended with %v", err)
			}
		}
	}
	inParallel(t, map[string]func(*testing.T){
		"bundled kafkajs":       refused("kafka-producer", fmt.Sprintf(sends, "000000100016000100000007ffffffff0000ea60")),
		"bundled mongodb":       refused("mongodb-session", fmt.Sprintf(sends, "036c736964001e0000000569640010000000")),
		"two of kafkajs":        refused("kafka-producer", hasOthers+fmt.Sprintf(sends, "000000100016000100000007ffffffff0000ea60")),
		"two of mongodb":        refused("mongodb-session", hasOthers+fmt.Sprintf(sends, "036c736964001e0000000569640010000000")),
		"idempotent librdkafka": refused("kafka-producer", fmt.Sprintf(hasThread, "rdk:main", "enable.idempotence")),
		"Java's producer":       refused("kafka-producer", fmt.Sprintf(hasThread, "kafka-producer-network-thread", "ProducerId set to {} with epoch {}")),
		"no client yet":         refused("", fmt.Sprintf(hasThread, "node", "enable.idempotence")),
	})
}
