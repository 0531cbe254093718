package process_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/runtime/process"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// These files keep their state as those of the real packages do, under the names that the agent looks for.
const (
	stringStock = `let s='',o=0;const draw=(n=8)=>{if(o+n>s.length){const b=Buffer.alloc(512),i=0,j=512;crypto.getRandomValues(b.subarray(i,j));b.write(b.toString('hex'));
s=b.toString("latin1"),o=0}return o+=n,s.substring(o-n,o)};`
	keptNode = `const k={};const draw=()=>{const r=crypto.getRandomValues(new Uint8Array(16));k.node||(k.node=r.slice(10,16),k.node[0]|=1);
return [0,1,2,3,4,5].map((i)=>k.node[i]).join('.')};`
	fractions = `let BUFFER, used = 0;
const draw = () => { if (!BUFFER || used % 64 === 0) BUFFER = Array.from({ length: 64 }, () => Math.random()); return BUFFER[used++ % 64]; };`
	nuid = `class Nuid {
    init() { this.setPre(); }
    setPre() { this.pre = crypto.getRandomValues(Buffer.alloc(12)).toString('hex').slice(2); }
    next() { if (!this.pre) this.init(); return this.pre; }
}
const nuid = new Nuid(), draw = () => nuid.next();`
	inbox = `const client = { subscriptions: { getMux() { return this.mux; }, setMux(mux) { this.mux = mux; } },
  initMux() { const mux = this.subscriptions.getMux(); if (!mux) this.subscriptions.setMux({ unsubscribe() {},
    subject: Buffer.from('_INBOX.' + crypto.randomUUID().replaceAll('-', '').slice(0, 22) + '.*') }); } };
const draw = () => (client.initMux(), client.subscriptions.mux.subject);`
)

// deployMaker deploys a server that draws for each request from one file. It shows the value only at /draw.
func deployMaker(t *testing.T, file, source string, build ...string) (*subject, string, error) {
	testenv.Tool(t, "node")
	export := "module.exports = draw;"
	if strings.HasSuffix(file, ".mjs") {
		export = "export default draw;"
	}
	fn, _ := processtest.Unruly(t)
	fn.Command, fn.MemoryLimitBytes, fn.WarmupRequests = []string{"node", "app.mjs"}, 512<<20, 2
	fn.Build = fmt.Sprintf(`mkdir -p $(dirname %[1]s); cat >%[1]s <<'END'
%s
%s
END
echo "import http from 'http'; import draw from './%[1]s';
http.createServer((q, r) => { const id = String(draw()); r.end(q.url === '/draw' ? id : ''); }).listen(8080);" >app.mjs`, file, source, export)
	fn.Build = strings.Join(append(build, fn.Build), "\n")
	return warmWithWarnings(t, fn, must(process.Build(t.Context(), t.TempDir(), fn)))
}

func TestStateThatALibraryMadeOfRandomBytesIsRenewed(t *testing.T) {
	const drawsAnew, keepsItsOwn = false, true
	differs := func(file, source string, keeps bool) func(*testing.T) {
		return func(t *testing.T) {
			s, warnings, err := deployMaker(t, file, source)
			if err != nil || strings.Contains(warnings, "in bulk") {
				t.Fatalf("the deploy ended with %v, and warned %q", err, warnings)
			}
			in := s.clone(s.whole())
			first, again, other := ask(t, in, drawPath), ask(t, in, drawPath), ask(t, s.clone(s.whole()), drawPath)
			if first == other || (first == again) != keeps {
				t.Errorf("a clone made %s and %s, and another %s", first, again, other)
			}
		}
	}
	inParallel(t, map[string]func(*testing.T){
		"nanoid 6":         differs("node_modules/nanoid/index.js", stringStock, drawsAnew),
		"bundled nanoid 6": differs("bundle.mjs", stringStock, drawsAnew),
		"bundled uuid 11":  differs("bundle.mjs", keptNode, keepsItsOwn),
		"uuid 9": differs("node_modules/uuid/dist/v1.js", `let _nodeId;
const draw = (options = {}) => { let node = options.node || _nodeId; return _nodeId = node || [...crypto.randomBytes(6)]; }, crypto = require('crypto');`, keepsItsOwn),
		"uuid 10": differs("node_modules/uuid/dist/v1.js", `let _nodeId;
const draw = (options = {}) => { let node = options.node; if (!node) node = _nodeId; return _nodeId = node || [...require('crypto').randomBytes(6)]; };`, keepsItsOwn),
		"uuid 3.1": differs("node_modules/uuid/v1.js", `var _nodeId = [...require('crypto').randomBytes(6)];
const draw = (options = {}) => { var node = options.node || _nodeId; return node; };`, keepsItsOwn),
		"hyperid 1": differs("node_modules/hyperid/hyperid.js", `const uuid = Math.random, baseId = String, urlSafe = false;
const draw = ((id) => { function generate () { if (!id) { generate.uuid = uuid(); id = baseId(generate.uuid, urlSafe); } return id; } return generate })();`, keepsItsOwn),
		"uid 1, which keeps nothing": differs("node_modules/uid/dist/index.js", `const draw = () => Math.random();`, drawsAnew),
		"uid":                        differs("node_modules/uid/dist/index.js", fractions, drawsAnew),
		"hexoid": differs("node_modules/hexoid/dist/index.js", `const draw = ((start) => {
return function () { if (!start || start < 0) start = Math.random(); return start; }; })();`, keepsItsOwn),
		"hyperid": differs("node_modules/hyperid/hyperid.js", `const uuidv4 = Math.random, baseId = String, urlSafe = false;
const draw = ((id) => { return generate
  function generate () { if (!id) { generate.uuid = uuidv4(); id = baseId(generate.uuid, urlSafe); } return id; } })();`, keepsItsOwn),
		"uuidv7": differs("node_modules/uuidv7/dist/index.mjs", `const words = crypto.getRandomValues(new Uint32Array(8)); let n = 0;
const draw = () => { n %= words.length; return words[n++]; };`, drawsAnew),
		"nuid":         differs("node_modules/@nats-io/nuid/lib/nuid.js", nuid, keepsItsOwn),
		"NATS's inbox": differs("node_modules/@nats-io/nats-core/lib/protocol.js", inbox, keepsItsOwn),
	})
}

func TestLibraryThatIsNotRenewedDoesNotPassSilently(t *testing.T) {
	says := func(file, source, want string) func(*testing.T) {
		return func(t *testing.T) {
			if _, warnings, err := deployMaker(t, file, source); !strings.Contains(fmt.Sprint(warnings, err), want) {
				t.Errorf("the deploy ended with %v, and warned %q", err, warnings)
			}
		}
	}
	inParallel(t, map[string]func(*testing.T){
		"unknown nanoid": says("node_modules/nanoid/index.js", strings.Replace(stringStock, "substring", "slice", 1), "in bulk"),
		"imported uid":   says("node_modules/uid/dist/index.mjs", fractions, "shared_generators: [uid]"),
		"bundled nuid":   says("bundle.js", nuid, "shared_generators: [nuid]"),
		"another client": says("client.js", inbox, "shared_generators: [nats-inbox]"),
	})
}

func TestUIDThatNestJSImportsIsRenewed(t *testing.T) {
	t.Parallel()
	s, _, err := deployMaker(t, "node_modules/@nestjs/common/index.mjs", `import { uid } from '../../uid/dist/index.mjs'; const draw = () => uid(21);`,
		`mkdir -p node_modules/uid/dist; echo "let BUFFER = '', at = 0; export function uid(n) {
  if (!BUFFER || at + n > 512) for (BUFFER = '', at = 0; BUFFER.length < 512;) BUFFER += Math.random() * 10 | 0;
  return BUFFER.substring(at, at++ + n); }" >node_modules/uid/dist/index.mjs`)
	if err != nil {
		t.Fatal(err)
	}
	if id := ask(t, s.clone(s.whole()), drawPath); id == ask(t, s.clone(s.whole()), drawPath) {
		t.Errorf("two clones made %s", id)
	}
}

func TestWorkerOfACloneTakesNoStackTracesForItsDraws(t *testing.T) {
	t.Parallel()
	s, _, err := deployMaker(t, "worker.js", `const { Worker } = require('worker_threads'), traces = new Int32Array(new SharedArrayBuffer(4));
const counts = "let n = 0; Error.captureStackTrace = () => n++; Math.random(); const t = require('worker_threads').workerData; t[0] = n + 1; Atomics.notify(t, 0);";
const draw = () => {
  if (require('fs').existsSync(process.env.FORKTREE_WARMUP)) return '';
  traces[0] = 0; new Worker(counts, { eval: true, workerData: traces }); Atomics.wait(traces, 0, 0); return traces[0] - 1; };`)
	if err != nil {
		t.Fatal(err)
	}
	if got := ask(t, s.clone(s.whole()), drawPath); got != "0" {
		t.Errorf("it took %s", got)
	}
}

func TestUnknownVersionOfALibraryStillWorksInAClone(t *testing.T) {
	works := func(file, source string) func(*testing.T) {
		return func(t *testing.T) {
			if s, _, err := deployMaker(t, file, source); err != nil {
				t.Fatal(err)
			} else if got := ask(t, s.clone(s.whole()), drawPath); got != "id" {
				t.Errorf("a clone made %q", got)
			}
		}
	}
	inParallel(t, map[string]func(*testing.T){
		"uuid": works("node_modules/uuid/v1.js", `const _nodeId = 'id', draw = (options = {}) => { var node = options.node || _nodeId; return node; };`),
		"hyperid": works("node_modules/hyperid/hyperid.js", `const draw = (() => { return generate
  function generate () { return 'id' } })(); function other () { id = baseId(generate.uuid, urlSafe) }`),
	})
}
